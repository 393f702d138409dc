//! What the dashboard says of a job that delivers to S3.

use super::{Server, WEED, keys};
use crate::dashboard::{Browser, start_dashboard};
use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use serde_json::Value;

#[test]
fn changes_are_a_success_only_once_s3_has_taken_them() {
    if !has_tool(&format!("{WEED} version")) {
        return;
    }
    let mut sandbox = Sandbox::new();
    let _server = Server::start(&mut sandbox);
    sandbox.cohort(3_000_000);
    sandbox.up("--workers 2 --schedulers 1 --threads 1");
    sandbox.ok("data put cohort cohort/*.bam");
    sandbox.ok(&format!("submit {VARIANTS} --deliver changes data:cohort"));
    sandbox.shell("! AWS_ACCESS_KEY_ID=reader sluice wait 1 -o s3://lab/night");
    assert_eq!(keys(&sandbox, "night"), Vec::<String>::new());

    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    let badge = || browser.evaluate("$('job-state').className");
    let warning = "not known to be delivered";
    browser.open(&link);
    browser.until_it_shows(warning);
    until("the job is marked", || badge() == "send");

    sandbox.ok("wait 1 -o s3://lab/night");
    assert!(keys(&sandbox, "night").contains(&"night/_SUCCESS".into()));
    until("the job is a success", || badge() == "committed" && !browser.text().contains(warning));
    assert_eq!(browser.errors(), Vec::<Value>::new());
}
