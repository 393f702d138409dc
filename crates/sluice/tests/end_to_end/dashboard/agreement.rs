//! The page and the report say what the command line says.

use super::{Browser, curl, start_dashboard};
use crate::sandbox::{Sandbox, VARIANTS, until};
use serde_json::{Value, json};
use sluice::local_cluster::Signal;
use std::fs;

fn in_words(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

fn open_file(browser: &Browser, sandbox: &Sandbox, name: &str) {
    browser.open(&format!("file://{}", sandbox.path(name).display()));
}

#[test]
fn the_cluster_has_the_rows_of_data_ls_and_the_warnings_of_nodes() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1");
    sandbox.cohort(3_000_000);
    sandbox.ok("data put cohort cohort/*.bam");
    sandbox.ok(&format!("run {VARIANTS} --deliver changes data:cohort"));
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&format!("{link}#cluster"));
    for (workers, up) in [(&["worker-2", "worker-3"][..], 1), (&["worker-1"], 0)] {
        workers.iter().for_each(|worker| sandbox.signal(worker, Signal::KILL));
        until("they are missed", || sandbox.workers_up() == up);
        until("the page has every line of `data ls`", || {
            let (listed, shown) = (sandbox.shell("sluice data ls"), in_words(&browser.text()));
            assert!(listed.contains("a cohort store") && listed.contains("shared"), "{listed}");
            listed.contains(" of 3")
                && listed.lines().skip(1).all(|line| shown.contains(&in_words(line)))
        });
        assert_ne!(browser.evaluate("document.querySelectorAll('#datasets .fault').length"), 0);
    }
    let follower = if sandbox.leader() == "scheduler-1" { "scheduler-2" } else { "scheduler-1" };
    sandbox.signal(follower, Signal::KILL);
    until("the page has the advice of `nodes`", || {
        let nodes = sandbox.shell("sluice nodes");
        let advice = nodes.split("\n\n").find(|lines| lines.contains("do not restart another"));
        advice.is_some_and(|advice| in_words(&browser.text()).contains(&in_words(advice)))
    });
}

#[test]
fn a_report_has_every_sample_and_doubt_or_says_why_not() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.cohort(3_000_000);
    sandbox.ok(&format!("run {VARIANTS} --regions chr1:1-8000 cohort/*.bam"));
    let doubt = "too few independent SNVs to tell duplicated samples";
    assert!(sandbox.shell("sluice report 1 --html report.html 2>&1").contains(doubt));
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&link);
    browser.until_it_shows("Job 1 · variants");
    // On a busy machine the leader may at times be too slow for the link.
    browser.evaluate("(window.alert = () => setTimeout(() => $('save').click())) && alert()");
    let saved = || fs::read_to_string(sandbox.path("job-1.html")).unwrap_or_default();
    until("the report is saved", || saved().contains("</html>"));
    for name in ["report.html", "job-1.html"] {
        open_file(&browser, &sandbox, name);
        browser.until_it_shows("of 5 samples flagged, but not all checks could be made");
        browser.until_it_shows(doubt);
    }

    // These are less than two pixels apart.
    let lines = (0..230).map(|nth| format!("s{nth}\t{}\t0\t0.1\t1\tthin\tlittle\n", 300 + nth));
    let table =
        String::from("SAMPLE\tDEPTH\tFOREIGN_READS\tHETEROZYGOUS\tX_DEPTH\tFLAGS\tFINDINGS\n");
    browser.evaluate(&format!("showSamples({}, [])", json!(table + &String::from_iter(lines))));
    assert_eq!(browser.evaluate("$('findings').children.length"), 230);
    let place = "{ offsetX: 48 + ($('purity').clientWidth - 96) * 400 / 600, offsetY: 196 }";
    browser.evaluate(&format!("$('purity').onpointermove({place})"));
    assert_eq!(browser.evaluate("$('tip').textContent"), "s100\nlittle");
    browser.post("/window/rect", json!({ "width": 500, "height": 800 }));
    until("a plot has a narrow window to itself", || {
        browser.evaluate("innerWidth < 700 && $('purity').clientWidth > 0.8 * innerWidth") == true
    });

    sandbox.ok("data rm job-1");
    sandbox.ok("report 1 --html late.html");
    open_file(&browser, &sandbox, "late.html");
    browser.until_it_shows("the samples are not shown");
    assert_eq!(browser.errors(), Vec::<Value>::new());
}

#[test]
fn a_jobs_warnings_are_in_its_report() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --allow-stream");
    sandbox.write("text", "to be\n");
    sandbox.ok("run stream --mapper 'cat; echo skipped $((3 + 4)) lines >&2' text");
    assert!(sandbox.shell("sluice status 1").contains("skipped 7 lines"));
    assert!(sandbox.shell("sluice report 1 --html report.html").contains("skipped 7 lines"));
    let browser = Browser::start(&sandbox);
    open_file(&browser, &sandbox, "report.html");
    browser.until_it_shows("skipped 7 lines");
}

#[test]
fn the_charts_of_a_night_span_all_its_steps_and_a_reference_that_is_sent_is_no_fault() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.cohort(3_000_000);
    sandbox.ok("credentials issue cluster/credentials --user ada");
    let ada = "--credential cluster/credentials/client-ada.pem";
    sandbox.ok(&format!("{ada} data put cohort cohort/*.bam"));
    sandbox.ok(&format!("{ada} run {VARIANTS} --deliver changes data:cohort"));
    let view = sandbox.ok(&format!("{ada} report 1"));
    let (report, trace) = (&view["status"]["report"], &view["trace"]);
    let moments = trace["moments"].as_array().unwrap();
    assert!(trace["since_s"].as_f64() <= moments[0]["at_s"].as_f64(), "{trace}");
    assert_eq!(moments.last().unwrap()["mapped_bytes"], report["input_bytes"]);
    assert_eq!(moments.last().unwrap()["delivered_bytes"], report["delivered_bytes"]);
    assert!(!trace["faults"].to_string().contains("reference"), "{}", trace["faults"]);
}

#[test]
fn old_figures_are_marked_and_the_page_names_the_cause() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "to be\n");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.shell("cp cluster/credentials/client-ada.pem ada.pem");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("--credential ada.pem submit wordcount text");
    let (dashboard, link) = start_dashboard(&sandbox, "--credential ada.pem");
    let browser = Browser::start(&sandbox);
    browser.open(&link);
    browser.until_it_shows("Held up");

    browser.evaluate("$('jobs').querySelector('a').focus()");
    sandbox.ok("--credential ada.pem submit wordcount text");
    browser.until_it_shows("2 · wordcount");
    assert_eq!(browser.evaluate("document.activeElement.hash"), "#job-1");

    let report = "{ elapsed_s: 9, remaining_s: 0.1, mapped_bytes: 52, input_bytes: 100 }";
    let halfway =
        format!("when({{ state: 'running', submitted_unix_ms: 0, report: {report} }})[0]");
    until("a job that is half mapped says so", || browser.evaluate(&halfway) == "52% mapped");

    dashboard.signal(Signal::STOP);
    browser.until_it_shows("These figures are from");
    until("the title and the list say so", || {
        let places = "[document.title, $('jobs').innerText, $('when').innerText]";
        browser.evaluate(&format!("{places}.every((text) => text.includes('Unknown'))")) == true
    });
    dashboard.signal(Signal::CONT);
    browser.until_it_shows("Held up");

    browser.open(&format!("{link}#job-999"));
    browser.until_it_shows("999");
    assert!(!browser.text().contains("Cancel job"));

    sandbox.restart();
    until("the workers are back", || sandbox.workers_up() == 3);
    sandbox.ok("credentials revoke cluster/credentials client-ada");
    browser.until_it_shows("revoked");
    browser.until_it_shows("The cluster cannot be used");
}

#[test]
fn the_page_goes_on_asking_after_the_commit() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("text", "to be\n");
    sandbox.ok("run wordcount -o counts text");
    let ((_dashboard, link), browser) = (start_dashboard(&sandbox, ""), Browser::start(&sandbox));
    browser.open(&link);
    browser.until_it_shows("the schedulers recorded the output");
    // This is what a page has that last asked before the delivery had ended.
    browser.evaluate("(page.view.time.at(-1).why = 'so far') && redraw()");
    until("it has the rows of `report`", || !browser.text().contains("so far"));
    let rows = sandbox.ok("report 1")["time"].as_array().unwrap().len();
    assert_eq!(browser.evaluate("page.view.time.length"), rows);

    // The page's copy of the charts outlives the leader's.
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    until("the leader has none", || {
        curl(&[&format!("{link}api/v1/jobs/1/trace")]).contains(r#""trace":null"#)
    });
    browser.evaluate("page.view.isOld = true");
    until("the page has asked", || browser.evaluate("!page.view.isOld") == true);
    assert_eq!(browser.evaluate("$('charts').hidden"), false);
}
