//! The confirmed transactions of one script, newest first.

use std::collections::VecDeque;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, Script, ScriptBuf, TxOut, Txid};
use serde::Deserialize;
use tovana_protocol::BaseHeight;

use crate::{BaseClient, ClientError};

/// Esplora fixes it, so a shorter page is the last.
const PAGE_LENGTH: usize = 25;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryEntry {
    pub txid: Txid,
    pub height: BaseHeight,
    pub outputs: Vec<TxOut>,
}

/// It may repeat an entry during a reorg, and never omits a final one.
pub struct ScriptHistory {
    script_hash: sha256::Hash,
    page: VecDeque<HistoryEntry>,
    cursor: Cursor,
}

#[derive(Clone, Copy)]
enum Cursor {
    Tip,
    BeforeFinal(Txid),
    /// The last entry but one of a page. The page after a transaction that a reorg has removed is
    /// empty, and the overlap tells that from the end of the history.
    Overlapping {
        txid: Txid,
        next_txid: Txid,
    },
    End,
}

#[derive(Deserialize)]
struct Row {
    txid: Txid,
    vout: Vec<Output>,
    status: Status,
}

#[derive(Deserialize)]
struct Output {
    scriptpubkey: ScriptBuf,
    value: u64,
}

#[derive(Deserialize)]
struct Status {
    block_height: BaseHeight,
}

impl ScriptHistory {
    /// Starts at the tip, or before the final transaction `end`, which need not touch `script`.
    pub fn new(script: &Script, end: Option<Txid>) -> Self {
        let cursor = end.map_or(Cursor::Tip, Cursor::BeforeFinal);
        Self { script_hash: sha256::Hash::hash(script.as_bytes()), page: VecDeque::new(), cursor }
    }

    pub async fn read_entry(
        &mut self,
        client: &BaseClient,
    ) -> Result<Option<HistoryEntry>, ClientError> {
        if self.page.is_empty() {
            self.fetch_page(client).await?;
        }
        Ok(self.page.pop_front())
    }

    /// Reads the first page of a history that starts at the tip. Returns a height up to which the
    /// history is complete, if the base ledger [reports one](crate::TIP_HEIGHT_HEADER).
    pub async fn open(
        script: &Script,
        client: &BaseClient,
    ) -> Result<(Self, Option<BaseHeight>), ClientError> {
        let mut history = Self::new(script, None);
        let tip = history.fetch_page(client).await?;
        Ok((history, tip))
    }

    async fn fetch_page(&mut self, client: &BaseClient) -> Result<Option<BaseHeight>, ClientError> {
        let path = format!("/scripthash/{}/txs/chain", self.script_hash);
        let path = match self.cursor {
            Cursor::Tip => path,
            Cursor::BeforeFinal(txid) | Cursor::Overlapping { txid, .. } => {
                format!("{path}/{txid}")
            }
            Cursor::End => return Ok(None),
        };
        let (rows, tip): (Vec<Row>, _) =
            client.send(client.get(&path)).await?.read_json_with_tip().await?;
        let repeated_txid = match self.cursor {
            Cursor::Overlapping { txid, .. } if rows.is_empty() => {
                return Err(ClientError::Reorganized(txid));
            }
            Cursor::Overlapping { next_txid, .. } => Some(next_txid),
            _ => None,
        };
        self.cursor = match rows.as_slice() {
            [.., previous, last] if rows.len() >= PAGE_LENGTH => {
                Cursor::Overlapping { txid: previous.txid, next_txid: last.txid }
            }
            _ => Cursor::End,
        };
        let new_rows = rows.into_iter().filter(|row| Some(row.txid) != repeated_txid);
        self.page = new_rows.map(HistoryEntry::from).collect();
        Ok(tip)
    }
}

impl From<Row> for HistoryEntry {
    fn from(Row { txid, vout, status }: Row) -> Self {
        let to_output = |it: Output| TxOut {
            value: Amount::from_sat(it.value),
            script_pubkey: it.scriptpubkey,
        };
        Self {
            txid,
            height: status.block_height,
            outputs: vout.into_iter().map(to_output).collect(),
        }
    }
}
