//! The dashboard and the report in headless Chromium, on a real cluster.

mod agreement;
mod causes;
mod problems;
mod web_port;

use crate::sandbox::{Running, Sandbox, until};
use serde_json::{Value, json};
use sluice::local_cluster::Signal;
use std::fs;
use std::process::{Child, Command, Stdio};

/// Chromium, driven over WebDriver.
pub(crate) struct Browser {
    driver: Child,
    session: String,
}

fn curl(arguments: &[&str]) -> String {
    let output = Command::new("curl").args(["-s", "--noproxy", "*"]).args(arguments).output();
    String::from_utf8(output.expect("this test needs curl").stdout).unwrap()
}

/// Starts `sluice dashboard`, and gives its link.
pub(crate) fn start_dashboard(sandbox: &Sandbox, options: &str) -> (Running, String) {
    let mut dashboard = sandbox.start(&format!("dashboard {options}"));
    dashboard.until_it_says("Ctrl-C");
    let link = dashboard.said().lines().find(|line| line.starts_with("http://")).unwrap().into();
    (dashboard, link)
}

impl Browser {
    pub fn start(sandbox: &Sandbox) -> Browser {
        Browser::start_with(sandbox, "EXCLUDE 127.0.0.1", json!({}))
    }

    /// The one `host_rule` says what it may reach. Its certificates are those of the sandbox, which is its home.
    fn start_with(sandbox: &Sandbox, host_rule: &str, mut preferences: Value) -> Browser {
        let log = sandbox.path("driver.log");
        let mut driver = Command::new("chromedriver");
        driver.arg("--port=0").stdout(fs::File::create(&log).unwrap()).stderr(Stdio::null());
        driver.env("HOME", sandbox.path("")).env_remove("XDG_DATA_HOME");
        let driver =
            driver.spawn().expect("this test needs chromedriver; scripts/setup.sh installs it");
        let mut browser = Browser { driver, session: String::new() };
        until("the driver listens", || {
            let said = fs::read_to_string(&log).unwrap();
            let port =
                said.split_once("successfully on port ").and_then(|(_, rest)| rest.split_once('.'));
            port.map(|(port, _)| browser.session = format!("http://127.0.0.1:{port}/session"))
                .is_some()
        });
        let host_rules = format!("--host-resolver-rules={host_rule}, MAP * ~NOTFOUND");
        let mut flags = vec![
            "--headless",
            "--no-sandbox",
            "--window-size=1440,1000",
            // It may contact nothing but our server.
            "--no-proxy-server",
            &host_rules,
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--disable-quic",
            "--no-first-run",
        ];
        flags.retain(|flag| *flag != "--no-sandbox" || rustix::process::geteuid().is_root());
        preferences["download.default_directory"] = json!(sandbox.path(""));
        let options = json!({ "args": flags, "prefs": preferences });
        let started = browser.post(
            "",
            json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": options } } }),
        );
        browser.session += &format!("/{}", started["sessionId"].as_str().unwrap());
        browser
    }

    #[track_caller]
    fn post(&self, path: &str, body: Value) -> Value {
        let answer = curl(&["-d", &body.to_string(), &format!("{}{path}", self.session)]);
        let value = serde_json::from_str::<Value>(&answer).unwrap()["value"].take();
        assert!(value["error"].is_null(), "{path}: {value}");
        value
    }

    pub fn open(&self, url: &str) {
        self.post("/url", json!({ "url": url }));
    }

    pub fn evaluate(&self, expression: &str) -> Value {
        self.post("/execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))
    }

    pub fn text(&self) -> String {
        self.evaluate("document.body.innerText").as_str().unwrap().into()
    }

    #[track_caller]
    pub fn until_it_shows(&self, words: &str) {
        until(&format!("the page shows `{words}`"), || self.text().contains(words));
    }

    /// Whether a chart has any pixel of a colour, as opposed to the greys of its axes.
    fn is_drawn(&self, chart: &str) -> bool {
        let pixels = format!("$('{chart}').getContext('2d').getImageData(0, 0, 2000, 1000).data");
        let is_coloured =
            "(red, at, all) => at % 4 == 0 && all[at + 3] > 50 && Math.abs(red - all[at + 2]) > 90";
        self.evaluate(&format!("{pixels}.some({is_coloured})")) == true
    }

    /// What the console holds, but for requests that found no leader.
    pub fn errors(&self) -> Vec<Value> {
        let mut entries =
            self.post("/se/log", json!({ "type": "browser" })).as_array().unwrap().clone();
        entries.retain(|entry| {
            entry["level"] == "SEVERE" && !entry["message"].to_string().contains("503")
        });
        entries
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        curl(&["-X", "DELETE", &self.session]);
        let _ = self.driver.kill().and_then(|()| self.driver.wait());
    }
}

#[test]
fn the_link_waits_for_a_job_for_longer_than_it_waits_for_a_leader() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.write("text", "to be");
    sandbox.signal("worker", Signal::STOP);
    sandbox.ok("submit wordcount text");
    let (_dashboard, link) = start_dashboard(&sandbox, "");
    // On a busy machine the leader may at times be too slow for the link.
    let state = |wait_s: u64| {
        let answer = curl(&[&format!("{link}api/v1/jobs/1?wait_s={wait_s}")]);
        serde_json::from_str::<Value>(&answer).unwrap()["state"].clone()
    };
    until("a wait ends with the job's status", || state(3).is_string());
    sandbox.signal("worker", Signal::CONT);
    until("a wait ends with the job", || state(60) == "committed");
}

#[test]
fn the_page_follows_a_job_through_a_change_of_leader_and_the_report_stands_alone() {
    let sandbox = Sandbox::with_cluster("--workers 3 --threads 1");
    let words: String = (0..400_000).map(|number| format!("word{number}\n")).collect();
    sandbox.write("words.txt", words);
    let (_dashboard, link) = start_dashboard(&sandbox, "");
    let (root, _secret) = link.trim_end_matches('/').rsplit_once('/').unwrap();
    assert_eq!(curl(&["-w", "%{http_code}", &format!("{root}/api/v1/jobs")]), "404");
    assert_eq!(curl(&["-w", "%{http_code}", &format!("{root}/guess/api/v1/jobs")]), "404");

    let browser = Browser::start(&sandbox);
    browser.open(&link);
    browser.until_it_shows("3 of 3");

    // With one worker the job is mapped, but cannot commit, so it is certain to be running at the
    // kill.
    ["worker-2", "worker-3"].into_iter().for_each(|worker| sandbox.signal(worker, Signal::KILL));
    browser.until_it_shows("1 of 3");
    let markup = "</script><img/src=x>";
    sandbox.ok(&format!("submit wordcount --user {markup} words.txt"));
    browser.until_it_shows("Waiting for a second machine");
    assert!(browser.is_drawn("lanes"));

    let leader = sandbox.leader();
    let other = if leader == "scheduler-1" { "scheduler-2" } else { "scheduler-1" };
    [&leader, other].into_iter().for_each(|scheduler| sandbox.signal(scheduler, Signal::KILL));
    browser.until_it_shows("The cluster has no leader");
    browser.until_it_shows("Job 1 · wordcount");
    sandbox.restart();
    browser.until_it_shows("A new leader took this job over");
    browser.until_it_shows("committed");
    assert!(browser.text().contains("The earlier leader had mapped"), "{}", browser.text());
    let has_all_input = "(moment) => moment.mapped_bytes === page.view.status.report.input_bytes";
    assert_eq!(browser.evaluate(&format!("page.view.earlier.moments.some({has_all_input})")), true);

    // Most schedulers were down at once, so the numbers of the jobs have jumped.
    let job = &sandbox.ok(&format!(
        "run wordcount --user {markup} --reducers 3 --split-size 100kB -o counts words.txt"
    ))["job"];
    let verdict = sandbox.ok(&format!("report {job} --html report.html"))["verdict"].take();
    // The page makes a heading of what comes before the colon.
    let verdict = serde_json::from_value::<Vec<String>>(verdict).unwrap().join("\n\n");
    let (heading, rest) = verdict.split_once(": ").unwrap();
    let verdict = format!("{heading}\n\n{}{}", rest[..1].to_uppercase(), &rest[1..]);
    for url in
        [format!("{link}#job-{job}"), format!("file://{}", sandbox.path("report.html").display())]
    {
        browser.open(&url);
        browser.until_it_shows(&format!("Job {job} · wordcount"));
        browser.until_it_shows(markup);
        browser.until_it_shows(&verdict);
        browser.until_it_shows("the schedulers recorded the output");
        ["progress", "lanes", "matrix"]
            .into_iter()
            .for_each(|chart| assert!(browser.is_drawn(chart), "{chart}"));
        assert_eq!(browser.evaluate("document.images.length"), 0);
    }
    assert_eq!(browser.evaluate("performance.getEntriesByType('resource').length"), 0);

    sandbox.signal("worker", Signal::KILL);
    let job = &sandbox.ok("submit wordcount words.txt")["job"];
    browser.open(&link);
    browser.until_it_shows(&format!("Job {job} · wordcount"));
    browser.evaluate("(window.confirm = () => true) && $('cancel').click()");
    browser.until_it_shows("cancelled");
    assert_eq!(sandbox.ok(&format!("report {job}"))["status"]["state"], "cancelled");
    assert_eq!(browser.errors(), Vec::<Value>::new());
}
