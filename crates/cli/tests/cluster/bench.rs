//! `tovana bench` on a devnet that has already been used, and that loses an operator.

use std::path::Path;
use std::time::Duration;

use serde_json::Value;
use tokio::process::Command;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};

use crate::support::{EXECUTABLE, Fixture};

/// The overdraft leaves a gap in account 0's nonces, which must not block its later requests.
const TRACE: &str = "offset_ms,operation,sender,recipient,amount
0,transfer,0,1,5
0,transfer,0,1,18446744073709551615
0,transfer,0,2,7
10,deposit,3,,40000
10,withdraw,0,,3000
20,withdraw,0,,4000
30,transfer,0,3,9
";

async fn run_bench(devnet: &Devnet, output_directory: &Path, arguments: &[&str]) -> Value {
    let mut command = Command::new(EXECUTABLE);
    command.args(["bench", "--timeout", "60s", "--bridge-timeout", "120s"]).args(arguments);
    command.arg("--network").arg(devnet.config.directory.join("network.toml"));
    let output = command.arg("--output-dir").arg(output_directory).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&std::fs::read(output_directory.join("report.json")).unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_and_trace_are_served_without_one_operator() {
    let fixture = Fixture::acquire().await;
    let block_interval = Some(Duration::from_millis(300));
    let config = DevnetConfig { block_interval, ..fixture.options.build_devnet_config() };
    let devnet = Devnet::start(config).await.unwrap();
    let directory = &fixture.options.output_directory;

    let run_instance = async |index: &str| {
        let mut arguments = vec![
            "--rate=200",
            "--duration=3s",
            "--deposits=2",
            "--withdrawals=3",
            "--audit",
            "--hot-account=sender",
            "--instance-count=2",
            "--instance-index",
            index,
        ];
        arguments.extend((index == "1").then_some("--keyed"));
        run_bench(&devnet, &directory.join(index), &arguments).await
    };
    let kill_operator = async {
        tokio::time::sleep(Duration::from_millis(1_500)).await;
        devnet.kill_nodes(&[NodeId::Operator(2)]);
    };
    let (even, odd, ()) = tokio::join!(run_instance("0"), run_instance("1"), kill_operator);
    let get_total = |field: &str| even[field].as_u64().unwrap() + odd[field].as_u64().unwrap();
    assert_eq!(["transfer_count", "timeout_count", "refused_count"].map(get_total), [600, 0, 0]);

    let trace_path = directory.join("trace.csv");
    std::fs::write(&trace_path, TRACE).unwrap();
    let report =
        run_bench(&devnet, &directory.join("trace"), &["--trace", trace_path.to_str().unwrap()])
            .await;
    let fields = ["timeout_count", "refused_count", "deposits_credited", "withdrawals_paid"];
    assert_eq!(fields.map(|field| report[field].as_u64()), [0, 1, 1, 2].map(Some), "{report}");

    let audit = |name: &str, histories: &[&str]| {
        let mut command = Command::new(EXECUTABLE);
        command.current_dir(directory).args(["audit", "--output-dir", name]).args(histories);
        command.arg("--network").arg(devnet.config.get_network_file()).output()
    };
    let complete = audit("complete", &["0", "1", "trace"]).await.unwrap();
    assert!(complete.status.success(), "{complete:?}");
    let report: Value = serde_json::from_slice(&complete.stdout).unwrap();
    assert_eq!(["deposits_credited", "withdrawals_paid"].map(|field| &report[field]), [3, 5]);
    let incomplete = audit("incomplete", &["0", "trace"]).await.unwrap();
    assert!(!incomplete.status.success(), "{incomplete:?}");
    let report: Value = serde_json::from_slice(&incomplete.stdout).unwrap();
    assert!(report["violations"].to_string().contains("its history adds up to"), "{report}");
}
