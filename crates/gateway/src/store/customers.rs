//! Customers, their due sweeps, and how far each statement has been read.

use std::collections::HashMap;

use rusqlite::{Connection, Row};
use tovana_platform::time::get_unix_time_ms;
use tovana_protocol::Address;

use super::events::insert_event_once;
use super::{Result, Store, execute_statement, query_rows, read_number, save_number, to_integer};
use crate::customers::Customer;
use crate::events::Event;

/// A statement that the gateway follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Account,
    /// The statement of all accounts, of which only the customers' entries count.
    Customers,
}

/// What a statement entry shows of a customer's account.
pub struct CustomerBalance {
    pub address: Address,
    pub cursor: u64,
    pub needs_sweep: bool,
}

impl Scope {
    fn get_cursor_name(self) -> &'static str {
        match self {
            Self::Account => "account_cursor",
            Self::Customers => "customers_cursor",
        }
    }
}

impl Store {
    /// A new customer's past is read from `check_due_ms` on.
    pub async fn insert_customer(&self, customer: Customer, check_due_ms: u64) -> Result<()> {
        let statement = "INSERT OR IGNORE INTO customers VALUES (NULL, ?, ?, ?, 0, NULL)";
        let values = (customer.id, customer.address.0, to_integer(check_due_ms));
        self.0.write(move |it| execute_statement(it, statement, values).map(drop)).await
    }

    /// Lists the customers below the position `before`, newest first, with their positions.
    pub async fn list_customers(&self, before: u64, limit: u32) -> Result<Vec<(u64, Customer)>> {
        let statement = "SELECT id, address, position FROM customers
            WHERE position < ? ORDER BY position DESC LIMIT ?";
        self.read_customers(statement, before, limit).await
    }

    /// Returns the identifiers of those of `addresses` that are customers'.
    pub async fn find_customers(
        &self,
        addresses: Vec<Address>,
    ) -> Result<HashMap<Address, String>> {
        let statement = "SELECT id FROM customers WHERE address = ?";
        self.find_addresses(statement, addresses).await
    }

    pub async fn list_due_checks(&self, limit: u32) -> Result<Vec<Customer>> {
        let statement = "SELECT id, address, position FROM customers
            WHERE check_due_ms <= ? ORDER BY check_due_ms LIMIT ?";
        let customers = self.read_customers(statement, get_unix_time_ms(), limit).await?;
        Ok(customers.into_iter().map(|(_, customer)| customer).collect())
    }

    pub async fn finish_checks(&self, addresses: Vec<Address>) -> Result<()> {
        let statement = "UPDATE customers SET check_due_ms = NULL WHERE address = ?";
        let write = move |connection: &Connection| {
            addresses
                .iter()
                .try_for_each(|it| execute_statement(connection, statement, [it.0]).map(drop))
        };
        self.0.write(write).await
    }

    /// Lists each customer with the cursor of the balance that needs the sweep.
    pub async fn list_due_sweeps(&self, limit: u32) -> Result<Vec<(u64, Customer)>> {
        let statement = "SELECT id, address, balance_cursor FROM customers
            WHERE sweep_due_ms <= ? ORDER BY sweep_due_ms LIMIT ?";
        self.read_customers(statement, get_unix_time_ms(), limit).await
    }

    /// Has no effect if the balance has changed since `balance_cursor`.
    pub async fn postpone_sweep(
        &self,
        address: Address,
        balance_cursor: u64,
        due_ms: u64,
    ) -> Result<()> {
        let statement =
            "UPDATE customers SET sweep_due_ms = ? WHERE address = ? AND balance_cursor = ?";
        let values = (to_integer(due_ms), address.0, to_integer(balance_cursor));
        self.0.write(move |it| execute_statement(it, statement, values).map(drop)).await
    }

    pub async fn load_cursor(&self, scope: Scope) -> Result<Option<u64>> {
        let (statement, name) =
            ("SELECT value FROM named_numbers WHERE name = ?", scope.get_cursor_name());
        let read =
            move |it: &Connection| query_rows(it, statement, [name], |row| read_number(row, 0));
        Ok(self.0.read(read).await?.pop())
    }

    /// Stores what a part of a statement shows, and the cursor from which to continue.
    pub async fn save_statement(
        &self,
        events: Vec<Event>,
        balances: Vec<CustomerBalance>,
        next_cursor: Option<(Scope, u64)>,
    ) -> Result<()> {
        let statement = "UPDATE customers SET balance_cursor = ?1, sweep_due_ms = ?2
            WHERE address = ?3 AND balance_cursor <= ?1";
        self.0
            .write(move |connection| {
                events.into_iter().try_for_each(|event| insert_event_once(connection, event))?;
                for CustomerBalance { address, cursor, needs_sweep } in balances {
                    let due_ms = needs_sweep.then(|| to_integer(get_unix_time_ms()));
                    execute_statement(
                        connection,
                        statement,
                        (to_integer(cursor), due_ms, address.0),
                    )?;
                }
                next_cursor.map_or(Ok(()), |(scope, cursor)| {
                    save_number(connection, scope.get_cursor_name(), cursor)
                })
            })
            .await
    }

    /// `statement` takes `bound` and `limit`, and selects the identifier, the address and a number.
    async fn read_customers(
        &self,
        statement: &'static str,
        bound: u64,
        limit: u32,
    ) -> Result<Vec<(u64, Customer)>> {
        let read_row = |row: &Row<'_>| {
            Ok((read_number(row, 2)?, Customer { id: row.get(0)?, address: Address(row.get(1)?) }))
        };
        self.0.read(move |it| query_rows(it, statement, (to_integer(bound), limit), read_row)).await
    }
}
