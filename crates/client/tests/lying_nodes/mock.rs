//! Nodes that share one in-memory side chain, and that each behave as a test tells them to.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::Router;
use axum::body::Bytes;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse as _, Response};
use axum::routing::{any, get, post};
use bitcoin::TxOut;
use parking_lot::Mutex;
use tovana_base::{BaseConfig, BaseNode};
use tovana_bridge::SignerSet;
use tovana_client::api::batch::{BatchEvent, BlockReceipts, SegmentReceipts};
use tovana_client::api::server::{ApiResult, Json, Path, Query};
use tovana_client::api::{
    Account, AccountProof, ApiError, CommitteeChange, CommitteeQuery, ConnectorUse, DepositRequest,
    DepositResponse, ErrorCode, MemberStatus, RelayResponse, SettlementStatus, Totals, VaultState,
    VaultStatus, WithdrawalState, WithdrawalStatus, route,
};
use tovana_client::api::{
    Custody, CustodyRequest, CustodyStatement, ReceiptResponse, ReceiptWithCustody, SignedLog,
};
use tovana_client::{Client, Network, NodeEntry};
use tovana_keys::Keys;
use tovana_ledger::get_account_key;
use tovana_ledger::testkit::build_test_era_parameters;
use tovana_protocol::base::{BlockHash, OutPoint, OutputKey, Txid};
use tovana_protocol::*;
use tovana_state::{Store as _, Tree};
use tovana_transport::serve_router;

use crate::fixture::WATCHER;
use crate::forged_proofs::sign_takeover;

pub const STARTING_BALANCE: Amount = Amount(1_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    Unavailable,
    /// Accepts requests, and never answers.
    Stalled,
    /// Executes an operation, and loses the answer.
    LosesAnswers,
    /// Refuses every operation, and reports every account as empty.
    Refuses,
    /// Executes nothing, and answers with a header that too few operators signed.
    ForgesReceipts,
    /// Answers with the receipt of the first operation in the log.
    ReplaysReceipts,
    SendsGarbage,
    /// Executes an operation, and answers with its receipt alone.
    WithholdsCustody,
    /// Has no room for any operation.
    Overloaded,
    /// Has no certified root, and reports accounts truthfully.
    LacksQuorum,
    /// Proves accounts against the state that [`Chain::freeze_state`] certified.
    ServesFrozenState,
    /// Hides watchers, and reports every vault as credited and every withdrawal as refunded.
    MisreportsBridge,
    /// Reports this balance and nonce for every account, and has no receipt by nonce.
    MisreportsAccount(Amount, u64),
    /// Accepts an exit for relay, and posts nothing.
    DropsExits,
}

/// Each operation is a block of its own.
pub struct Chain {
    pub genesis: Genesis,
    pub base: BaseNode,
    /// In committee order.
    pub operators: Vec<SecretKey>,
    log: merkle::Tree,
    pub receipts: Vec<Receipt>,
    /// By the height of a receipt's header, the committee that signs its custody.
    custodians: HashMap<SideHeight, Vec<SecretKey>>,
    changes: Vec<CommitteeChange>,
    pub behaviours: Vec<Behaviour>,
    pub accounts: HashMap<Address, (Amount, u64)>,
    height: SideHeight,
    /// The signers and the base height of the next vault certificate.
    pub vault_offer: (Vec<(u8, Role)>, BaseHeight),
    pub watcher_actions: Vec<SignedAction>,
    frozen_proof: Option<AccountProof>,
    last_vault: Option<Vault>,
    pub imported_height: BaseHeight,
    pub forced_import_count: u32,
    /// Bodies that replace a node's own responses, by node index and route path.
    responses: HashMap<(usize, String), Bytes>,
    pub replaced_response_count: usize,
    /// The index of each node that was asked to relay an exit.
    pub relay_indexes: Vec<usize>,
}

#[derive(Clone)]
struct Node {
    chain: Arc<Mutex<Chain>>,
    index: usize,
}

pub fn derive_keys(index: u8) -> Keys {
    Keys::from_seed([index; 32])
}

pub fn build_member(index: u8, role: Role) -> Member {
    derive_keys(index).build_member(role, OutPoint { txid: Txid([0; 32]), vout: index.into() })
}

pub fn build_coin(owner: u8, amount: u64) -> TxOut {
    let script_pubkey = derive_keys(owner).payout.build_script();
    TxOut { value: bitcoin::Amount::from_sat(amount), script_pubkey }
}

/// Starts one operator for each behaviour but the last, which is the watcher's, in the newest era.
pub async fn start_network(behaviours: &[Behaviour]) -> (Client, Arc<Mutex<Chain>>) {
    start_network_in_era(Era::NEWEST, behaviours).await
}

/// The base ledger is real, and gives one coin to the wallet and one to [`WATCHER`].
pub async fn start_network_in_era(
    era: Era,
    behaviours: &[Behaviour],
) -> (Client, Arc<Mutex<Chain>>) {
    let coins = vec![build_coin(200, 1_000_000), build_coin(WATCHER, 1_000_000)];
    let base = BaseNode::start(BaseConfig::for_test(coins)).await.unwrap();
    let (base_url, parameters) = (base.get_url(), Parameters::default());
    let get_role =
        |index| if index + 1 < behaviours.len() { Role::Operator } else { Role::CosigningWatcher };
    let genesis = Genesis {
        version: FormatVersion::V1,
        base_genesis_hash: BlockHash([0; 32]),
        base_finality_key: OutputKey([0; 32]),
        parameters: if era > Era::One { parameters.extend_for_era_2() } else { parameters },
        allocation: Allocation::from_balances(&[]).unwrap(),
        members: (0..behaviours.len())
            .map(|index| build_member(index as u8, get_role(index)))
            .collect(),
        era_2: build_test_era_parameters(era),
        upgrade: None,
    };
    let chain = Arc::new(Mutex::new(Chain {
        genesis: genesis.clone(),
        base,
        operators: derive_committee(0..behaviours.len() as u8 - 1),
        log: merkle::Tree::default(),
        receipts: Vec::new(),
        custodians: HashMap::new(),
        changes: Vec::new(),
        behaviours: behaviours.to_vec(),
        accounts: HashMap::new(),
        height: SideHeight(0),
        vault_offer: Default::default(),
        watcher_actions: Vec::new(),
        frozen_proof: None,
        last_vault: None,
        imported_height: BaseHeight(0),
        forced_import_count: 0,
        responses: HashMap::new(),
        replaced_response_count: 0,
        relay_indexes: Vec::new(),
    }));
    let mut nodes = Vec::new();
    for (index, member) in genesis.members.iter().enumerate() {
        let api_url = serve_node(Node { chain: chain.clone(), index }).await;
        nodes.push(NodeEntry {
            address: member.address,
            role: member.role,
            api_url,
            p2p_address: None,
        });
    }
    let network = Network {
        version: FormatVersion::V1,
        base_url,
        base_admin_url: None,
        currency: None,
        devnet: None,
        nodes,
        genesis,
    };
    (Client::new(network).unwrap(), chain)
}

fn derive_committee(indexes: std::ops::Range<u8>) -> Vec<SecretKey> {
    let mut keys: Vec<_> = indexes.map(|index| derive_keys(index).identity).collect();
    keys.sort_by_key(SecretKey::get_address);
    keys
}

/// Returns the URL of one more node.
pub async fn start_node(chain: &Arc<Mutex<Chain>>, behaviour: Behaviour) -> String {
    let index = chain.lock().behaviours.len();
    chain.lock().behaviours.push(behaviour);
    serve_node(Node { chain: chain.clone(), index }).await
}

async fn serve_node(node: Node) -> String {
    let report_not_found = any(async || ApiError::new(ErrorCode::NotFound, "no response is set"));
    let router = Router::new()
        .route(route::GET_ERA.path, report_not_found.clone())
        .route(route::GET_PAYMENT_RECORD.path, get(async || Json(None::<()>)))
        .route(route::GET_RECEIPT.path, report_not_found.clone())
        .route(route::RELAY_EXIT.path, report_not_found.clone())
        .route(route::GET_STATE_PROOF.path, report_not_found.clone())
        .route(route::GET_PAST_BALANCE.path, report_not_found.clone())
        .route(route::GET_STATEMENT_DIGEST.path, report_not_found.clone())
        .route(route::LIST_STATEMENT_ENTRIES.path, report_not_found.clone())
        .route(route::STREAM_PAYMENTS.path, report_not_found)
        .route(route::SUBMIT_BATCH_PATH, post(submit_batch))
        .route(route::GET_ACCOUNT.path, get(get_account))
        .route(route::LIST_ACCOUNTS.path, post(list_accounts))
        .route(route::GET_ACCOUNT_PROOF.path, get(prove_account))
        .route(route::GET_PAYMENT_RECORD_PROOF.path, get(prove_unused_key))
        .route(route::GET_RECEIPT_BY_NONCE.path, get(get_receipt_by_nonce))
        .route(route::LIST_COMMITTEE_CHANGES.path, get(list_changes))
        .route(route::FIND_HEADER.path, get(async || axum::http::StatusCode::NOT_FOUND))
        .route(route::REQUEST_DEPOSIT.path, post(certify_deposit))
        .route(route::LIST_WATCHER_ACTIONS.path, get(list_watcher_actions))
        .route(route::LIST_MEMBERS.path, get(list_members))
        .route(route::GET_VAULT.path, get(get_vault))
        .route(route::GET_SETTLEMENT.path, get(get_settlement))
        .route(route::GET_TOTALS.path, get(get_totals))
        .route(route::GET_WITHDRAWAL.path, get(get_withdrawal))
        .route(route::LIST_WITHDRAWALS.path, get(list_no_withdrawals))
        .route(route::GET_CONNECTOR_USE.path, get(async || Json(None::<ConnectorUse>)))
        .route(route::RELAY_EXIT.path, post(relay_exit))
        .route_layer(middleware::from_fn_with_state(node.clone(), replace_response))
        .with_state(node);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(serve_router(listener, router, Default::default()));
    url
}

impl Chain {
    pub fn set_response(
        &mut self,
        node_indexes: std::ops::Range<usize>,
        path: &str,
        body: impl ToString,
    ) {
        self.set_binary_response(node_indexes, path, body.to_string().into());
    }

    pub fn set_binary_response(
        &mut self,
        node_indexes: std::ops::Range<usize>,
        path: &str,
        body: Bytes,
    ) {
        self.responses.extend(node_indexes.map(|index| ((index, path.to_owned()), body.clone())));
    }

    /// The operators that certified `receipt` sign its custody.
    pub fn attach_custody(&self, receipt: Receipt) -> ReceiptWithCustody {
        let keys = &self.custodians[&receipt.certified_header.header.height];
        let custody = sign_custody(&self.genesis.compute_network_id(), &receipt, keys);
        ReceiptWithCustody { receipt, custody }
    }

    pub fn prove_segment(&self, index: u64) -> merkle::Proof {
        self.log.prove(index, self.log.get_leaf_count()).unwrap()
    }

    pub fn replace_committee(&mut self, indexes: std::ops::Range<u8>) {
        let operators = derive_committee(indexes);
        let next_committee: Committee = operators.iter().map(SecretKey::get_address).collect();
        let certified_header = self.certify_block(next_committee.compute_digest());
        self.changes.push(CommitteeChange { certified_header, next_committee });
        self.operators = operators;
    }

    /// The first `operator_count` operators take over, and all nodes list that.
    pub fn take_over(&mut self, operator_count: usize) {
        self.operators.truncate(operator_count);
        self.height = self.height.next();
        self.changes.push(sign_takeover(&self.genesis, self.height, self.operators.clone()));
    }

    pub fn get_account(&self, address: Address) -> (Amount, u64) {
        self.accounts.get(&address).copied().unwrap_or((STARTING_BALANCE, 0))
    }

    pub fn freeze_state(&mut self, address: Address, age: Duration) {
        self.frozen_proof = Some(self.prove_account(address, self.get_account(address), age));
    }

    /// Certifies a state with only this account, in a block that is `age` old.
    fn prove_account(
        &mut self,
        address: Address,
        account: (Amount, u64),
        age: Duration,
    ) -> AccountProof {
        self.prove_key(address, account, age, None)
    }

    /// Like [`Self::prove_account`]. With `record_key`, it proves that this has no payment record.
    fn prove_key(
        &mut self,
        address: Address,
        (balance, nonce): (Amount, u64),
        age: Duration,
        record_key: Option<Digest>,
    ) -> AccountProof {
        let (mut tree, key) = (Tree::default(), get_account_key(&address));
        tree.set(key, &tovana_ledger::Account { balance, nonce }.to_bytes());
        let state = StateCommitment {
            tree_root: tree.compute_root(),
            log_root: Digest::ZERO,
            segment_count: 0,
        };
        self.height = self.height.next();
        let certified_header = self.sign_header(Header {
            height: self.height,
            timestamp_ms: (UNIX_EPOCH.elapsed().unwrap() - age).as_millis() as u64,
            parent_state_root: state.compute_root(),
            ..Header::from_genesis(&self.genesis)
        });
        let key = record_key.map_or(key, |it| tovana_ledger::get_payment_record_key(address, it));
        AccountProof { certified_header, state, path: tree.prove(&key) }
    }

    fn execute_operation(&mut self, operation: Operation) -> Result<Receipt, ApiError> {
        if let Some(receipt) = self.receipts.iter().find(|receipt| receipt.operation == operation) {
            return Ok(receipt.clone());
        }
        let Operation::Signed(SignedAction { sender, nonce, ref action, .. }) = operation else {
            return Ok(self.append_operation(operation));
        };
        if action.get_withdrawal().is_some_and(|it| it.amount > self.get_account(sender).0) {
            return Err(ApiError::new(ErrorCode::InsufficientBalance, "unfunded"));
        }
        // The mock charges no fee in any era.
        let Some((_, amount)) = action.get_transfer() else {
            return Ok(self.append_operation(operation));
        };
        let (balance, next_nonce) = self.get_account(sender);
        if nonce != next_nonce {
            let code =
                if nonce < next_nonce { ErrorCode::NonceUsed } else { ErrorCode::NonceTooHigh };
            return Err(ApiError::new(code, nonce));
        }
        let balance = balance
            .checked_sub(amount)
            .ok_or(ApiError::new(ErrorCode::InsufficientBalance, balance))?;
        self.accounts.insert(sender, (balance, nonce + 1));
        let receipt = self.append_operation(operation);
        self.receipts.push(receipt.clone());
        Ok(receipt)
    }

    fn append_operation(&mut self, operation: Operation) -> Receipt {
        self.log.append(Segment::Operations(vec![encode(&operation)]).compute_digest());
        let segment_count = self.log.get_leaf_count();
        let proof = InclusionProof {
            operation_proof: merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() },
            segment_proof: self.log.prove(segment_count - 1, segment_count).unwrap(),
        };
        let committee: Committee = self.operators.iter().map(SecretKey::get_address).collect();
        let certified_header = self.certify_block(committee.compute_digest());
        self.custodians.insert(self.height, self.operators.clone());
        Receipt { version: FormatVersion::V1, operation, proof, certified_header }
    }

    fn certify_block(&mut self, next_committee: Digest) -> CertifiedHeader {
        self.height = self.height.next();
        let header = Header {
            height: self.height,
            segment_count: self.log.get_leaf_count(),
            log_root: self.log.compute_root(),
            next_committee,
            ..Header::from_genesis(&self.genesis)
        };
        self.sign_header(header)
    }

    pub fn sign_header(&self, header: Header) -> CertifiedHeader {
        let mut certificate =
            FinalityCertificate { epoch: 0, view: 1, parent_view: 0, votes: Vec::new() };
        let message = certificate
            .build_vote_message(&self.genesis.compute_network_id(), &header.compute_digest());
        certificate.votes =
            (0..).zip(self.operators.iter().map(|key| key.sign_message(&message))).collect();
        CertifiedHeader { header, certificate }
    }

    fn answer_operation(
        &mut self,
        behaviour: Behaviour,
        operation: Operation,
    ) -> Result<Receipt, ApiError> {
        match behaviour {
            Behaviour::Refuses => Err(ApiError::new(ErrorCode::InsufficientBalance, "false")),
            Behaviour::Overloaded => Err(ApiError::new(ErrorCode::Overloaded, "full")),
            Behaviour::ReplaysReceipts => {
                self.receipts.first().cloned().ok_or(ApiError::new(ErrorCode::NonceUsed, "false"))
            }
            Behaviour::ForgesReceipts => {
                let log = self.log.clone();
                let mut receipt = self.append_operation(operation);
                self.log = log;
                let votes = &mut receipt.certified_header.certificate.votes;
                let own_vote = votes[0].1;
                votes.iter_mut().for_each(|vote| vote.1 = own_vote);
                Ok(receipt)
            }
            _ => self.execute_operation(operation),
        }
    }
}

impl Node {
    async fn admit_request(&self) -> Result<Behaviour, ApiError> {
        let behaviour = self.chain.lock().behaviours[self.index];
        match behaviour {
            Behaviour::Unavailable => Err(ApiError::new(ErrorCode::Unavailable, "stopped")),
            Behaviour::Stalled => std::future::pending().await,
            _ => Ok(behaviour),
        }
    }
}

async fn replace_response(
    State(node): State<Node>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let body = node.chain.lock().responses.get(&(node.index, path.as_str().to_owned())).cloned();
    let Some(body) = body else { return next.run(request).await };
    node.chain.lock().replaced_response_count += 1;
    body.into_response()
}

async fn submit_batch(State(node): State<Node>, body: Bytes) -> Result<Vec<u8>, ApiError> {
    let behaviour = node.admit_request().await?;
    if behaviour == Behaviour::SendsGarbage {
        return Ok(body.repeat(3));
    }
    let mut frames = Vec::new();
    for (index, operation) in (0..).zip(decode::<Vec<Vec<u8>>>(&body).unwrap()) {
        let mut chain = node.chain.lock();
        let event = match chain.answer_operation(behaviour, decode(&operation).unwrap()) {
            Ok(receipt) if behaviour == Behaviour::WithholdsCustody => build_event(index, receipt),
            Ok(receipt) => {
                let ReceiptWithCustody { receipt, custody } = chain.attach_custody(receipt);
                BatchEvent::IncludedWithCustody(build_block_receipts(index, receipt), custody)
            }
            Err(error) => BatchEvent::Refused(vec![(index, error)]),
        };
        frames.extend(event.encode_frame());
    }
    Ok(if behaviour == Behaviour::LosesAnswers { Vec::new() } else { frames })
}

pub fn sign_custody(network_id: &NetworkId, receipt: &Receipt, keys: &[SecretKey]) -> Custody {
    let Header { segment_count, log_root, .. } = receipt.certified_header.header;
    let message = CustodyStatement { segment_count, log_root }.build_message(network_id);
    let signatures = keys.iter().map(|key| (key.get_address(), key.sign_message(&message)));
    let segment_proof = receipt.proof.segment_proof.clone();
    Custody { logs: vec![SignedLog { segment_proof, signatures: signatures.collect() }] }
}

pub fn build_event(index: u32, receipt: Receipt) -> BatchEvent {
    BatchEvent::Included(build_block_receipts(index, receipt))
}

pub fn build_block_receipts(
    index: u32,
    Receipt { proof, certified_header, .. }: Receipt,
) -> Box<BlockReceipts> {
    let segment = SegmentReceipts {
        segment_proof: proof.segment_proof,
        operation_proofs: vec![(index, proof.operation_proof)],
    };
    Box::new(BlockReceipts { certified_header, segments: vec![segment] })
}

async fn get_account(State(node): State<Node>, Path(address): Path<Address>) -> ApiResult<Account> {
    let (balance, nonce) = match node.admit_request().await? {
        Behaviour::Honest | Behaviour::LosesAnswers | Behaviour::LacksQuorum => {
            node.chain.lock().get_account(address)
        }
        Behaviour::MisreportsAccount(balance, nonce) => (balance, nonce),
        _ => (Amount::ZERO, 77),
    };
    Ok(Json(Account { address, balance, nonce, height: SideHeight(0) }))
}

async fn list_accounts(
    State(node): State<Node>,
    Json(addresses): Json<Vec<Address>>,
) -> ApiResult<Vec<Account>> {
    let mut accounts = Vec::new();
    for address in addresses {
        accounts.push(get_account(State(node.clone()), Path(address)).await?.0);
    }
    Ok(Json(accounts))
}

async fn prove_account(
    State(node): State<Node>,
    Path(address): Path<Address>,
) -> ApiResult<AccountProof> {
    let behaviour = node.admit_request().await?;
    let mut chain = node.chain.lock();
    let account = chain.get_account(address);
    let proof = chain.prove_account(address, account, Duration::ZERO);
    let mut forged = chain.prove_account(address, (Amount::ZERO, 77), Duration::ZERO);
    forged.certified_header.certificate = proof.certified_header.certificate.clone();
    Ok(Json(match behaviour {
        Behaviour::LacksQuorum => return Err(ApiError::new(ErrorCode::Unavailable, "no root")),
        Behaviour::ServesFrozenState => chain.frozen_proof.clone().unwrap(),
        Behaviour::ForgesReceipts => forged,
        Behaviour::Refuses => AccountProof { certified_header: proof.certified_header, ..forged },
        Behaviour::SendsGarbage => AccountProof { path: forged.path, ..proof },
        _ => proof,
    }))
}

/// The header is 10 s behind the client's clock.
async fn prove_unused_key(
    State(node): State<Node>,
    Path((address, key)): Path<(Address, Digest)>,
) -> Json<AccountProof> {
    let (account, age) = ((STARTING_BALANCE, 0), Duration::from_secs(10));
    Json(node.chain.lock().prove_key(address, account, age, Some(key)))
}

async fn get_receipt_by_nonce(
    State(node): State<Node>,
    Path(key): Path<(Address, u64)>,
    request: Option<CustodyRequest>,
) -> ApiResult<ReceiptResponse> {
    let behaviour = node.admit_request().await?;
    let is_match = |receipt: &&Receipt| {
        behaviour == Behaviour::ReplaysReceipts
            || matches!(&receipt.operation, Operation::Signed(action) if (action.sender, action.nonce) == key)
    };
    let receipt = node.chain.lock().receipts.iter().find(is_match).cloned();
    let receipt = receipt.filter(|_| !matches!(behaviour, Behaviour::MisreportsAccount(..)));
    let receipt = receipt.ok_or(ApiError::new(ErrorCode::NotFound, key.1))?;
    Ok(Json(match request {
        Some(_) => ReceiptResponse::WithCustody(node.chain.lock().attach_custody(receipt)),
        None => ReceiptResponse::Plain(receipt),
    }))
}

async fn list_changes(
    State(node): State<Node>,
    Query(query): Query<CommitteeQuery>,
) -> Json<Vec<CommitteeChange>> {
    let mut changes = node.chain.lock().changes.clone();
    changes.retain(|change| change.certified_header.header.height >= query.from_height);
    // Short pages make the client ask repeatedly.
    changes.truncate(2);
    Json(changes)
}

async fn list_watcher_actions(State(node): State<Node>) -> ApiResult<Vec<SignedAction>> {
    Ok(Json(match node.admit_request().await? {
        Behaviour::MisreportsBridge => Vec::new(),
        _ => node.chain.lock().watcher_actions.clone(),
    }))
}

async fn list_members(State(node): State<Node>) -> Json<Vec<MemberStatus>> {
    let describe_member = |member| MemberStatus {
        member,
        stake: Amount::ZERO,
        is_active: true,
        is_slashed: false,
        lease_end: None,
        api_url: None,
    };
    Json(node.chain.lock().genesis.members.iter().cloned().map(describe_member).collect())
}

async fn get_vault(State(node): State<Node>) -> ApiResult<VaultStatus> {
    let state = match node.admit_request().await? {
        Behaviour::MisreportsBridge => VaultState::Credited,
        _ => VaultState::Registered,
    };
    Ok(Json(VaultStatus { vault: node.chain.lock().last_vault.clone().unwrap(), state }))
}

async fn get_settlement() -> Json<SettlementStatus> {
    let (height, digest, segment_count, imported_height, is_forced, pending_checkpoints) =
        Default::default();
    Json(SettlementStatus {
        height,
        digest,
        segment_count,
        imported_height,
        is_forced,
        pending_checkpoints,
    })
}

async fn list_no_withdrawals(State(node): State<Node>) -> ApiResult<Vec<()>> {
    node.admit_request().await?;
    Ok(Json(Vec::new()))
}

async fn get_totals(State(node): State<Node>) -> Json<Totals> {
    let chain = node.chain.lock();
    Json(Totals {
        base_height: chain.imported_height,
        forced_import_count: chain.forced_import_count,
        is_open: true,
        balances: Amount::ZERO,
        stakes: Amount::ZERO,
        reserve: Amount::ZERO,
        pending_withdrawals: Amount::ZERO,
        assigned_vaults: Amount::ZERO,
        unspent_vaults: Amount::ZERO,
    })
}

async fn get_withdrawal(
    State(node): State<Node>,
    Path((sender, nonce)): Path<(Address, u64)>,
) -> ApiResult<WithdrawalStatus> {
    match node.admit_request().await? {
        Behaviour::MisreportsBridge => {
            Ok(Json(WithdrawalStatus { sender, nonce, state: WithdrawalState::Refunded }))
        }
        Behaviour::Overloaded => Err(ApiError::new(ErrorCode::Overloaded, "full")),
        _ => Err(ApiError::new(ErrorCode::NotFound, nonce)),
    }
}

async fn relay_exit(State(node): State<Node>, _: Bytes) -> ApiResult<RelayResponse> {
    node.chain.lock().relay_indexes.push(node.index);
    match node.admit_request().await? {
        Behaviour::DropsExits => Ok(Json(RelayResponse { txid: Txid([1; 32]) })),
        _ => Err(ApiError::new(ErrorCode::NotFound, "the mock has no relay")),
    }
}

async fn certify_deposit(
    State(node): State<Node>,
    Json(DepositRequest { terms, .. }): Json<DepositRequest>,
) -> Json<DepositResponse> {
    let mut chain = node.chain.lock();
    let (mut offer, base_height) = chain.vault_offer.clone();
    offer.sort_by_key(|(index, _)| derive_keys(*index).get_address());
    let signers: Vec<_> = offer.iter().map(|&(index, role)| build_member(index, role)).collect();
    let signer_set = SignerSet::new(signers.clone()).unwrap();
    let (network_id, parameters) = (chain.genesis.compute_network_id(), &chain.genesis.parameters);
    let deposit = terms.build_deposit(&network_id, parameters, &signer_set, VaultIndex(0));
    let vault = deposit.unwrap().1.remove(0);
    chain.last_vault = Some(vault.clone());
    let statement = BatchStatement {
        version: FormatVersion::V1,
        base_height,
        signer_set: signer_set.get_digest(),
        vault_root: vault.compute_digest(),
        graph_digest: Digest::ZERO,
    };
    let digest = statement.compute_signed_digest(&network_id);
    let keys = offer.iter().map(|(index, _)| derive_keys(*index).identity);
    let signatures = keys.map(|key| (key.get_address(), key.sign_digest(&digest))).collect();
    let proof = merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() };
    let certificates = vec![VaultCertificate { vault, proof, statement, signatures }];
    Json(DepositResponse { signers, certificates, permits: Vec::new() })
}
