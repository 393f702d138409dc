//! The page on a scheduler's own web port, in a browser that holds a credential.

use super::Browser;
use crate::sandbox::{Sandbox, has_tool, until};
use serde_json::{Value, json};
use sluice::local_cluster::Signal;

const ADA: &str = "--credential cluster/credentials/client-ada.pem";

/// Has the browser trust the cluster's authority.
const TRUST: &str = "mkdir -p .pki/nssdb; certutil -d sql:.pki/nssdb -N --empty-password
    certutil -d sql:.pki/nssdb -A -n sluice -t C,, -i cluster/credentials/ca.pem";

/// Gives it Ada's credential, as the manual says.
const IMPORT: &str = "
    openssl pkcs12 -export -in cluster/credentials/client-ada.pem -out ada.p12 -passout pass:
    pk12util -d sql:.pki/nssdb -i ada.p12 -W ''";

/// Opens the page of a scheduler that does not lead, as through a tunnel from `localhost`.
fn open_followers_page(sandbox: &Sandbox) -> Browser {
    let schedulers = sandbox.nodes().schedulers;
    let follower = schedulers.iter().position(|scheduler| !scheduler.leads).unwrap();
    let address = sandbox.cluster().web_addresses().unwrap()[follower].replace("https://", "");
    // This stands for the user's choice in the browser's dialog.
    let any_certificate = json!({ "https://localhost:443,*": { "setting": { "filters": [{}] } } });
    let preferences =
        json!({ "profile.content_settings.exceptions.auto_select_certificate": any_certificate });
    let browser = Browser::start_with(sandbox, &format!("MAP localhost {address}"), preferences);
    browser.open("https://localhost/");
    browser
}

#[test]
fn a_browser_has_the_rights_of_its_certificate() {
    if !has_tool("which certutil pk12util openssl") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1");
    sandbox.write("text", "to be\n");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok(&format!("{ADA} data put text text"));
    sandbox.signal("worker", Signal::KILL);
    until("they are missed", || sandbox.workers_up() == 0);
    sandbox.ok(&format!("{ADA} submit wordcount data:text"));
    sandbox.ok("submit wordcount data:text");

    sandbox.shell(TRUST);
    open_followers_page(&sandbox).until_it_shows("this needs a credential");

    sandbox.shell(IMPORT);
    let browser = open_followers_page(&sandbox);
    browser.until_it_shows("Job 1 · wordcount");
    assert!(!browser.text().contains("2 · wordcount"));
    browser.evaluate("(window.confirm = () => true) && $('cancel').click()");
    browser.until_it_shows("by ada");
    assert_eq!(sandbox.ok("report 1")["status"]["state"], "cancelled");
    assert_eq!(browser.errors(), Vec::<Value>::new());

    browser.open("https://localhost/#job-2");
    browser.until_it_shows("Job 2 cannot be shown");
}
