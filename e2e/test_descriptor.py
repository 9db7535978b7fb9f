"""Another wallet spends the coins of a withdrawal, given only the descriptor."""

import json
import urllib.request
from typing import Any

import bdkpython as bdk
from conftest import Devnet


def test_bdk_spends_a_payout(devnet: Devnet, activity: Any) -> None:
    base_url, withdrawal = devnet.network["base_url"], activity["withdrawal"]
    descriptor = bdk.Descriptor(devnet.run_wallet("descriptor")["descriptor"], bdk.NetworkKind.TEST)
    wallet = bdk.Wallet.create_single(
        descriptor, bdk.Network.REGTEST, bdk.Persister.new_in_memory()
    )
    address = wallet.reveal_next_address(bdk.KeychainKind.EXTERNAL).address
    assert str(address) == withdrawal["destination"]
    with urllib.request.urlopen(f"{base_url}/tx/{withdrawal['txid']}/raw") as response:
        payout = bdk.Transaction(response.read())
    wallet.apply_unconfirmed_txs([bdk.UnconfirmedTx(tx=payout, last_seen=1)])

    builder = bdk.TxBuilder().add_recipient(address.script_pubkey(), bdk.Amount.from_sat(50_000))
    psbt = builder.finish(wallet)
    assert wallet.sign(psbt)
    body = psbt.extract_tx().serialize().hex().encode()
    urllib.request.urlopen(f"{base_url}/tx", body).close()
    with urllib.request.urlopen(f"{base_url}/address/{address}/utxo") as response:
        assert 50_000 in [coin["value"] for coin in json.load(response)]
