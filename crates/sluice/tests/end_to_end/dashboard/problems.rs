//! What is wrong is said on every page, on the command line and in the metrics.

use super::{Browser, curl, start_dashboard};
use crate::sandbox::{Sandbox, VARIANTS, until};
use serde_json::{Value, json};
use sluice::local_cluster::Signal;

const NIGHT: &str = "--min-alt-reads 2 --deliver changes data:cohort";
const ADA: &str = "--credential cluster/credentials/client-ada.pem";

fn cohort_on(workers: u32) -> Sandbox {
    let sandbox = Sandbox::with_cluster(&format!("--workers {workers} --threads 1 --schedulers 1"));
    sandbox.cohort(3_000_000);
    sandbox.ok("data put cohort cohort/*.bam");
    sandbox
}

#[track_caller]
fn until_the_metrics_have(link: &str, line: &str) {
    until(line, || curl(&[&format!("{link}metrics")]).lines().any(|found| found == line));
}

fn badge(browser: &Browser) -> Value {
    browser.evaluate("$('job-state').className")
}

#[test]
fn lost_data_is_critical_everywhere_and_holds_up_no_report() {
    let sandbox = cohort_on(3);
    sandbox.ok(&format!("run {VARIANTS} -o changes {NIGHT}"));
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&link);
    browser.until_it_shows("data:cohort --reference --min-alt-reads 2");
    until_the_metrics_have(&link, "sluice_datasets_awaiting_third_copies 0");
    assert_eq!(badge(&browser), "committed");
    assert_eq!(browser.evaluate("$('problems').innerText"), "");

    sandbox.signal("worker", Signal::KILL);
    let lost = "the data sets cohort, job-1 cannot be read in full";
    browser.until_it_shows(lost);
    browser.until_it_shows("its output cannot be read");
    assert_eq!(badge(&browser), "fault");
    for command in ["nodes", "data ls"] {
        assert!(sandbox.shell(&format!("sluice {command}")).contains(lost), "{command}");
    }
    assert!(sandbox.shell("sluice status 1").contains("critical: its output cannot be read"));
    until_the_metrics_have(&link, "sluice_datasets_unreadable 2");
    let why = "the samples are not shown: some part of the output is on no worker that is up";
    assert!(sandbox.shell("sluice report 1 --html report.html 2>&1").contains(why));
    assert!(curl(&[&format!("{link}api/v1/jobs/1/report")]).contains(why));
    browser.open(&format!("{link}#cluster"));
    until("both rows are marked", || {
        browser.evaluate("document.querySelectorAll('#datasets .lost').length") == 2
    });
    assert_eq!(browser.errors(), Vec::<Value>::new());
}

#[test]
fn changes_that_were_not_delivered_are_no_success_until_a_later_night_makes_up_for_them() {
    let sandbox = cohort_on(2);
    sandbox.ok(&format!("submit {VARIANTS} {NIGHT}"));
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&link);
    browser.until_it_shows("its changes are not known to be delivered");
    assert_eq!(badge(&browser), "send");
    let warning = "the changes of the job 1 are not known to be delivered";
    browser.until_it_shows(warning);
    assert!(sandbox.shell("sluice nodes").contains(warning));
    until_the_metrics_have(&link, "sluice_nights_undelivered 1");

    sandbox.ok(&format!("run {VARIANTS} -o changes {NIGHT}"));
    until_the_metrics_have(&link, "sluice_nights_undelivered 0");
    until("the page has no such problem", || !browser.text().contains(warning));
}

#[test]
fn only_a_night_of_the_same_data_set_makes_up_for_another_whoever_asks() {
    let sandbox = cohort_on(2);
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok("share group:monitors ada");
    sandbox.ok("data put other cohort/*.bam");
    sandbox.ok(&format!("submit {VARIANTS} {NIGHT}"));
    until("it is committed", || sandbox.status(1).state.is_final());
    sandbox.ok(&format!("run {VARIANTS} -o other {}", NIGHT.replace("data:cohort", "data:other")));
    let warns = |command: &str| {
        ["", ADA].map(|who| {
            sandbox.shell(&format!("sluice {who} {command}")).contains("not known to be delivered")
        })
    };
    assert_eq!([warns("nodes"), warns("status 1")], [[true; 2]; 2]);

    // An option at its default changes nothing.
    sandbox.ok(&format!("run {VARIANTS} -o changes --min-mapq 0 {NIGHT}"));
    assert_eq!([warns("nodes"), warns("status 1")], [[false; 2]; 2]);
}

#[test]
fn a_stalled_job_blames_no_late_start_and_names_whoever_cancels_it() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1 --schedulers 1");
    sandbox.write("text", "to be\n");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok("credentials issue cluster/credentials --user bob");
    sandbox.ok(&format!("{ADA} data put text text"));
    sandbox.signal("worker", Signal::KILL);
    until("they are missed", || sandbox.workers_up() == 0);
    sandbox.ok(&format!("{ADA} submit wordcount data:text"));
    sandbox.ok(&format!("{ADA} share job-1 bob"));
    let browser = Browser::start(&sandbox);
    let (_bobs, link) = start_dashboard(&sandbox, &ADA.replace("ada", "bob"));
    browser.open(&link);
    browser.until_it_shows("It is stalled");
    assert!(!browser.text().contains("Cancel job") && !browser.text().contains("should take"));

    let (_adas, link) = start_dashboard(&sandbox, ADA);
    browser.open(&link);
    browser.until_it_shows("Cancel job");
    let canceller = sandbox.ok("cancel 1")["report"]["cancelled_by"].take();
    let by = format!("by {}", canceller.as_str().unwrap());
    assert_ne!(by, "by ada");
    browser.until_it_shows(&by);
    assert!(sandbox.shell(&format!("sluice {ADA} status 1")).contains(&format!("cancelled {by}")));
}

#[test]
fn the_lists_are_in_order_and_say_what_they_leave_out() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1 --schedulers 1");
    sandbox.write("text", "to be\n");
    sandbox.shell("for n in $(seq 52); do sluice submit wordcount text; done; sluice wait 52");
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&format!("{link}#cluster"));
    browser.until_it_shows("2 earlier jobs left out");
    let names = "[...$('datasets').rows].slice(1).map((row) => row.cells[0].innerText)";
    let in_order = json!(Vec::from_iter((1..=52).map(|job| format!("job-{job}"))));
    until("the outputs are in order", || browser.evaluate(names) == in_order);

    sandbox.signal("worker-3", Signal::KILL);
    browser.until_it_shows("2 of 3");
    sandbox.ok("admin forget worker-3");
    browser.until_it_shows("2 of 2");
}

#[test]
fn a_report_has_a_table_of_samples_that_can_be_searched() {
    let sandbox = cohort_on(2);
    sandbox.ok(&format!("run {VARIANTS} data:cohort"));
    sandbox.ok("report 1 --html report.html");
    let browser = Browser::start(&sandbox);
    browser.open(&format!("file://{}", sandbox.path("report.html").display()));
    assert_eq!(browser.evaluate("$('sample-table').rows.length"), 6);

    let table = "SAMPLE\tDEPTH\tFOREIGN_READS\tHETEROZYGOUS\tX_DEPTH\tFLAGS\tFINDINGS\n\
                 Ada\t30\t0\t0.1\t1\t.\t.\n<b>Empty\t0\t.\t.\t.\tthin\tlittle\n";
    browser.evaluate(&format!("showSamples({}, [])", json!(table)));
    browser.until_it_shows("1 sample only in the table, with no figure under Foreign reads");
    let without_x = table.replace("0.1\t1\t", "0.1\t.\t");
    browser.evaluate(&format!("showSamples({}, [])", json!(without_x)));
    browser.until_it_shows(
        "2 samples only in the table, with no figure under Heterozygous or X depth",
    );
    assert!(!browser.text().contains("too few reads"));
    browser.evaluate("($('sample-search').value = 'empty') && $('sample-search').oninput()");
    let names = "[...$('sample-table').rows].slice(1).map((row) => row.cells[0].innerText)";
    assert_eq!(browser.evaluate(names), json!(["<b>Empty"]));
}
