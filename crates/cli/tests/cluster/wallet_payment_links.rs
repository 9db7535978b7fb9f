//! `link` and `request`, on one devnet.

use serde_json::{Value, json};
use tovana_harness::devnet::Devnet;
use tovana_harness::wait::wait_until;

use crate::support::Fixture;
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User, start_devnet};

#[tokio::test(flavor = "multi_thread")]
async fn links_and_requests_pay_once() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let sender = User::restore_funded(&devnet, "sender").await;
    let (relative, _) = User::create(&devnet, "relative", &["--no-passphrase"]).await;
    check_links(&devnet, &sender, &relative).await;
    check_requests(&devnet, &sender, &relative).await;

    sender.run_wallet(&["link", "create", "4000"]).await;
    let exit = sender.build_command(&["exit"]).output().await.unwrap();
    let warnings = String::from_utf8_lossy(&exit.stderr);
    assert!(warnings.contains("leaves out the 4000 in open payment links"), "{exit:?}");
}

fn get_text<'a>(value: &'a Value, field: &str) -> &'a str {
    value[field].as_str().unwrap()
}

async fn check_links(devnet: &Devnet, sender: &User, relative: &User) {
    let created = sender.run_wallet(&["link", "create", "5000"]).await;
    let (link, other) = (get_text(&created, "link"), &["link", "create", "7000", "--name=gift"]);
    assert_eq!((&created["amount"], &created["fee"]), (&json!(5_000), &json!(320)));
    let (named, restored) =
        (sender.run_wallet(other).await, User::restore_funded(devnet, "restored").await);
    let repeat = restored.run_wallet(other).await;
    assert_eq!((&repeat["link"], &repeat["is_repeat"]), (&named["link"], &json!(true)));
    let list_links = async || restored.run_wallet(&["link", "list"]).await["links"].take();
    assert_eq!(list_links().await[1]["link"], link);

    relative.expect_error(&["link", "cancel", link], "only that one can cancel it").await;
    relative.expect_error(&["link", "collect", &link[..60]], "incomplete or mistyped").await;
    sender.expect_error(&["send", link], "collect it instead").await;
    for is_repeat in [false, true] {
        let collected = relative.run_wallet(&["link", "collect", link]).await;
        assert_eq!(
            (&collected["state"], &collected["is_repeat"]),
            (&json!("collected"), &json!(is_repeat))
        );
    }
    let error = sender.read_error(&["link", "cancel", link]).await;
    assert!(
        error["state"] == "failed" && get_text(&error, "message").contains("collected"),
        "{error}"
    );

    let link = get_text(&named, "link");
    let (collect, cancel) = (["link", "collect", link], ["link", "cancel", link]);
    let (collection, cancellation) = tokio::join!(
        relative.build_command(&collect).output(),
        restored.build_command(&cancel).output()
    );
    let (collection, cancellation) = (collection.unwrap(), cancellation.unwrap());
    let is_collected = collection.status.success();
    assert_ne!(is_collected, cancellation.status.success(), "{collection:?}, {cancellation:?}");
    let (collected, returned) = if is_collected { (7_000, 0) } else { (0, 7_100) };
    relative.wait_for_balance("balance", 5_000 + collected).await;
    sender.wait_for_balance("balance", STARTING_BALANCE - 12_640 + returned).await;
    let has_no_link = async || Ok(list_links().await == json!([]));
    wait_until("no link is open", TIMEOUT, has_no_link).await.unwrap();

    let created = sender.run_wallet(&["link", "create", "9000"]).await;
    let exit = ["link", "exit", get_text(&created, "link")];
    let payout = relative.run_wallet(&exit).await;
    assert_eq!((&payout["state"], &payout["amount"]), (&json!("paid"), &json!(9_110 - 1_100)));

    // Each link's exit has nonce 0.
    let created = sender.run_wallet(&["link", "create", "8000"]).await;
    let exit = ["link", "exit", get_text(&created, "link")];
    let (second_payout, history) =
        (relative.run_wallet(&exit).await, relative.run_wallet(&["history"]).await);
    let txids = Vec::from_iter(
        history["base_transactions"].as_array().unwrap().iter().map(|it| &it["txid"]),
    );
    assert!(
        txids.contains(&&payout["txid"]) && txids.contains(&&second_payout["txid"]),
        "{history}"
    );
}

async fn check_requests(devnet: &Devnet, payer: &User, payee: &User) {
    let (qr_file, other_file) =
        (payee.directory.join("code.svg"), payee.write_file("notes.svg", "notes"));
    let create = ["request", "create", "250", "--reference=rent & más", "--qr-file"];
    let create_code = [&create[..], &[qr_file.to_str().unwrap()]].concat();
    let [first, request] =
        [payee.run_wallet(&create_code).await, payee.run_wallet(&create_code).await];
    payee.expect_error(&[&create[..], &[&other_file]].concat(), "cannot write").await;
    let uri = get_text(&request, "uri");
    assert_eq!(
        std::fs::read_to_string(qr_file).unwrap(),
        tovana_wallet::render_qr_svg(uri).unwrap()
    );

    for option in ["251", "--all", "--new", "--name=may", "--reference=other"] {
        payer.expect_error(&["send", uri, option], "nothing was sent").await;
    }
    payer.expect_error(&["send", get_text(&request, "recipient")], "<AMOUNT>").await;
    let sent = payer.run_wallet(&["send", uri]).await;
    assert_eq!((&sent["amount"], &sent["reference"]), (&json!(250), &json!("rent & más")));
    let repeat = User::restore_funded(devnet, "second").await.run_wallet(&["send", uri]).await;
    assert_eq!((&repeat["id"], &repeat["is_repeat"]), (&sent["id"], &json!(true)));
    let is_found = async || {
        Ok(payee.run_wallet(&["request", "lookup", uri]).await["payment"]["operation_id"]
            == sent["id"])
    };
    wait_until("the payee finds the payment", TIMEOUT, is_found).await.unwrap();
    assert_eq!(
        payee.run_wallet(&["request", "lookup", get_text(&first, "uri")]).await["state"],
        "open"
    );
}
