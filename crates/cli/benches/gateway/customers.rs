//! Incoming payments to many customers' addresses, their events and their sweeps.

use futures::{StreamExt as _, TryStreamExt as _, stream};
use tokio::time::Instant;
use tovana_client::api::{MAX_LISTED_ACCOUNTS, route};
use tovana_harness::wait::wait_until;

use crate::company::{Company, TIMEOUT};
use crate::load::{Load, print_latencies};

const CUSTOMER_COUNT: u32 = 100_000;
const CALLER_COUNT: usize = 256;
/// Every tenth payment goes to one of this many customers.
const BUSY_CUSTOMER_COUNT: u32 = 10;
const AMOUNT: u64 = 100;

pub async fn measure_collections(company: &Company, load: Load) -> anyhow::Result<()> {
    let start = Instant::now();
    let requests = stream::iter(0..CUSTOMER_COUNT).map(|index| company.create_customer(index));
    let customers: Vec<_> = requests.buffered(CALLER_COUNT).try_collect().await?;
    println!("{CUSTOMER_COUNT} customers were created in {:.1?}", start.elapsed());

    let select_customer = |index: u32| {
        let count = if index.is_multiple_of(10) { BUSY_CUSTOMER_COUNT } else { CUSTOMER_COUNT };
        customers[rand::random_range(0..count) as usize]
    };
    let cpu_time = company.read_cpu_time();
    let receipts = load.run(|index| company.send_plain(select_customer(index), AMOUNT)).await?;
    let (payment_count, end) = (receipts.len(), Instant::now());
    print_latencies("incoming payments", receipts);
    let has_events = async || Ok(company.receiver.count_events() >= payment_count);
    wait_until("each payment has reached the webhook", TIMEOUT, has_events).await?;
    println!("the last webhook came {:.1?} after the last receipt", end.elapsed());

    let node = &company.client.get_nodes()[0];
    for addresses in customers.chunks(MAX_LISTED_ACCOUNTS) {
        let is_swept = async || {
            let accounts = node.call(&route::LIST_ACCOUNTS, &[], &addresses.to_vec()).await?;
            Ok(accounts.iter().all(|account| account.balance.0 == 0))
        };
        wait_until("each customer is swept", TIMEOUT, is_swept).await?;
    }
    println!("the last sweep came at most {:.1?} after the last receipt", end.elapsed());
    company.print_cpu_time(cpu_time, payment_count);
    let events = company.receiver.list_events("incoming.received");
    let event_count = events.iter().filter(|(data, _)| data["customer_id"].is_string()).count();
    anyhow::ensure!(
        (event_count, events.len()) == (payment_count, payment_count),
        "{event_count} of {} events name a customer; expected {payment_count}",
        events.len()
    );
    Ok(())
}
