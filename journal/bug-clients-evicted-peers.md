# Clients' payment streams cut off a returning operator's snapshot

- **Found by** a model that did not write the code, with 2,600 streams at each node.
- **Symptom.** Every download of a snapshot failed, and the operator replayed the whole missed log before it voted.
- **Cause.** Only a signed request to the guard moved a connection to the half of a listener that is reserved for peers. A
  replica's requests are unsigned, on connections of their own. A snapshot is charged 4 MiB and a stream 256 KiB, so the
  operator was the first victim of each eviction.
- **Fix.** Every request of a replica carries `tovana-peer-credential`, its signature of the network and the recipient. The
  public port checks that for every route, once for each connection. All peers now hold some of the reserved half, and an equal
  share of it would fall below one snapshot at about 56 peers. So the shares are max-min fair.
- **Rejected.** A lower charge for snapshots, because strangers could then hold more open files. Resuming the download,
  because the operator would still be the first victim.
- **Cost.** One signature for each request between replicas. Whoever reads a plain HTTP request can replay the credential, as
  it can a signed request, and so use up that peer's share. Earlier releases ignore the header, and send none.
- **Tests.** `only_a_valid_credential_keeps_a_connection_through_a_flood_of_streams`,
  `replicas_send_their_credentials_with_sync_requests`, `a_peer_may_use_the_share_that_other_peers_leave`.
