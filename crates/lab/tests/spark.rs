//! Real Spark behind the switch. Every answer is compared with stock Spark's, and no time is
//! judged.

use anyhow::Result;
use sluice_cohort::Records;
use sluice_lab::spark::{Application, QUERIES, Report, Server, Standalone, install};
use sluice_lab::{Fault, Lab, Node, Shape, Transfer};
use sluice_slots::LeaseTerms;
use std::process::Command;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::thread::{scope, sleep};
use std::time::{Duration, UNIX_EPOCH};
use tempfile::TempDir;

const ROWS: &str = "60000";
const SLOTS: u32 = 2;
const PORT_RATE: u64 = 1_000_000;
const TIMEOUT: Duration = Duration::from_secs(300);

/// These applications end before a second compiler could repay what it costs.
const BRIEF: [&str; 2] = [
    "spark.driver.extraJavaOptions=-XX:+UseSerialGC -XX:TieredStopAtLevel=1",
    "spark.executor.extraJavaOptions=-XX:+UseSerialGC -XX:TieredStopAtLevel=1",
];

/// One lab at a time: a small host could not keep the JVMs of several alive.
static HOST: Mutex<()> = Mutex::new(());

/// Stock Spark's answers. It must overrun the slots, or keeping to them would show nothing.
static STOCK: LazyLock<[String; 3]> = LazyLock::new(|| {
    let rig = Rig::new(3, Server::Service, false);
    let spark = rig.spark();
    let mut application = spark.submit("stock", &BRIEF.map(String::from), TIMEOUT).unwrap();
    let answers = QUERIES.map(|query| application.run(&[query, ROWS]).unwrap().answer);
    assert!(rig.lab.meter().unwrap().peak_transfers > SLOTS);
    answers
});

struct Rig {
    lab: Lab,
    server: Server,
    folder: TempDir,
    _host: MutexGuard<'static, ()>,
}

impl Rig {
    fn new(workers: usize, server: Server, tls: bool) -> Rig {
        let _host = HOST.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        let (folder, mut shape) =
            (tempfile::tempdir().unwrap(), Shape::new(workers, SLOTS, PORT_RATE));
        shape.tls = tls;
        server.add_ports(&mut shape);
        let lab = Lab::start(&folder.path().join("lab"), shape).unwrap();
        lab.start_schedulers().unwrap();
        lab.reset_meter().unwrap();
        Rig { lab, server, folder, _host }
    }

    fn spark(&self) -> Standalone<'_> {
        Standalone::start(&self.lab, self.server, &self.folder.path().join("logs")).unwrap()
    }

    /// Runs a query, and `fault` once its shuffle is under way.
    fn disturb(&self, application: &mut Application, query: &str, fault: impl FnOnce()) -> Report {
        let under_way_bytes = self.lab.carried_bytes().unwrap() + 400_000;
        scope(|scope| {
            let running = scope.spawn(|| application.run(&[query, ROWS]));
            while self.lab.carried_bytes().unwrap() < under_way_bytes && !running.is_finished() {
                sleep(Duration::from_millis(20));
            }
            let missed = running.is_finished();
            fault();
            let report = running.join().unwrap().unwrap();
            assert!(!missed, "{query} ended before the fault: {report:?}");
            report
        })
    }

    fn peak(&self) -> u32 {
        self.lab.meter().unwrap().peak_transfers
    }
}

fn with_plugin(spark: &Standalone, more: &[&str]) -> Result<Application> {
    let settings = spark
        .plugin_settings()
        .into_iter()
        .chain(BRIEF.iter().chain(more).map(|setting| setting.to_string()));
    spark.submit("plugin", &settings.collect::<Vec<_>>(), TIMEOUT)
}

fn share_a_port(a: &Transfer, b: &Transfer) -> bool {
    (a.from == b.from || a.to == b.to) && a.first_ns <= b.last_ns && b.first_ns <= a.last_ns
}

/// One application goes through all of this, since to start another takes longer than any step.
#[test]
fn spark_keeps_to_the_slots() {
    let stock = &*STOCK;
    let rig = Rig::new(3, Server::Service, true);
    let spark = rig.spark();
    let impatient = ["spark.sluice.timeout=10s", "spark.stage.maxConsecutiveAttempts=2"];
    let application = &mut with_plugin(&spark, &impatient).unwrap();
    beside_a_native_job(&rig, application, stock);
    while_the_leader_changes(&rig, application, stock);
    while_cut_off_from_the_schedulers(&rig, application, stock);
    while_a_machine_is_paused(&rig, application, stock);
    without_a_quorum(&rig, application, stock);
}

fn beside_a_native_job(rig: &Rig, application: &mut Application, stock: &[String; 3]) {
    let (lab, folder) = (&rig.lab, rig.folder.path());
    let records = Records::generate(&folder.join("records"), 6, 500_000, 1).unwrap();
    lab.start_workers(lab.shape().worker_nodes()).unwrap();
    lab.await_workers(3).unwrap();
    for (query, expected) in QUERIES.into_iter().zip(stock) {
        let report = rig.disturb(application, query, || {
            let mut sort = lab.sluice().unwrap();
            sort.args(["run", "sort", "--user", "ada", "-o"])
                .arg(folder.join(query))
                .args(&records.files);
            assert!(sort.output().unwrap().status.success());
        });
        assert_eq!(report.answer, *expected, "{query}");
        records.check(&folder.join(query)).unwrap();
    }
    assert_eq!(rig.peak(), SLOTS);
    let transfers = lab.transfers().unwrap();
    for (at, one) in transfers.iter().enumerate() {
        assert_eq!(transfers[..at].iter().find(|other| share_a_port(one, other)), None, "{one:?}");
    }
    let bytes = &lab.nodes_report().unwrap()["bytes"];
    assert!(
        bytes["loan"].as_u64() > Some(5_000_000) && bytes["shuffle"].as_u64() > Some(0),
        "{bytes}"
    );
}

fn while_the_leader_changes(rig: &Rig, application: &mut Application, stock: &[String; 3]) {
    for (query, expected) in QUERIES.into_iter().zip(stock) {
        let leader = rig.lab.leader().unwrap();
        let report = rig.disturb(application, query, || rig.lab.stop_node(leader).unwrap());
        assert_eq!(report.answer, *expected, "{query}");
        assert!(
            rig.lab.nodes_report().unwrap()["bytes"]["loan"].is_number(),
            "the new leader lent nothing"
        );
        rig.lab.start_node(leader).unwrap();
    }
    assert_eq!(rig.peak(), SLOTS);
}

/// Links are slowed, so that a fetch that nothing stopped would outlast its lease by seconds.
fn while_cut_off_from_the_schedulers(
    rig: &Rig,
    application: &mut Application,
    stock: &[String; 3],
) {
    let (lab, lease) = (&rig.lab, LeaseTerms::new(PORT_RATE));
    let fault = |fault| drop(lab.fault(fault).unwrap());
    lab.shape().worker_nodes().for_each(|node| fault(Fault::SlowLink(node, Some(PORT_RATE / 7))));
    let report = rig.disturb(application, QUERIES[2], || {
        let (side, other) =
            (lab.shape().worker_nodes().collect(), (0..3).map(Node::Scheduler).collect());
        fault(Fault::Partition { side, other, one_way: false });
        let cut = UNIX_EPOCH.elapsed().unwrap();
        sleep(Duration::from_secs(4));
        let last = Duration::from_nanos(
            lab.transfers().unwrap().iter().map(|it| it.last_ns).max().unwrap(),
        );
        fault(Fault::Heal);
        assert!(last > cut, "no fetch was under way");
        assert!(last < cut + lease.length + lease.margin, "a fetch went on for {:?}", last - cut);
    });
    assert_eq!(report.answer, stock[2]);
    assert_eq!(rig.peak(), SLOTS);
}

/// The slots come back and are not overrun. The instant of waking is not judged: see docs/operate/spark.md.
fn while_a_machine_is_paused(rig: &Rig, application: &mut Application, stock: &[String; 3]) {
    let report = rig.disturb(application, QUERIES[2], || {
        let receiver = rig.lab.transfers().unwrap().iter().max_by_key(|it| it.last_ns).unwrap().to;
        rig.lab.fault(Fault::Pause(receiver)).unwrap();
        sleep(Duration::from_secs(5));
        let peak = rig.peak();
        rig.lab.fault(Fault::Resume(receiver)).unwrap();
        assert_eq!(peak, SLOTS);
    });
    assert_eq!(report.answer, stock[2]);
}

/// The leader is spared and Spark asks at once, so that the leader's last lease is used, and must
/// be the last. Links are slowed, so that the query cannot end within it.
fn without_a_quorum(rig: &Rig, application: &mut Application, stock: &[String; 3]) {
    let (lab, lease) = (&rig.lab, LeaseTerms::new(PORT_RATE));
    let slow = |node| drop(lab.fault(Fault::SlowLink(node, Some(PORT_RATE / 7))).unwrap());
    lab.shape().worker_nodes().for_each(slow);
    let leader = lab.leader().unwrap();
    (0..3)
        .map(Node::Scheduler)
        .filter(|&node| node != leader)
        .for_each(|node| lab.stop_node(node).unwrap());
    let deadline = UNIX_EPOCH.elapsed().unwrap() + lease.length + lease.margin;
    // After a refused fetch Spark maps again. If all tasks then land on one machine, it needs no
    // switch.
    let escaped = |report: Report| {
        assert!(report.answer == stock[0] && report.shuffle_bytes == 0, "{report:?}")
    };
    let error = (0..60).find_map(|_| application.run(&[QUERIES[0], ROWS]).map(escaped).err());
    let error = error.expect("no query failed").to_string();
    assert!(error.contains("No Sluice scheduler has led for 10 s"), "{error}");
    let late = lab
        .transfers()
        .unwrap()
        .into_iter()
        .find(|it| Duration::from_nanos(it.last_ns) >= deadline);
    assert_eq!(late, None, "the last lease and its margin ended at {deadline:?}");
}

#[test]
fn killed_executors_cost_only_time() {
    let stock = &*STOCK;
    let rig = Rig::new(4, Server::Executor, false);
    let spark = rig.spark();
    let mut application = with_plugin(&spark, &["spark.shuffle.io.retryWait=100ms"]).unwrap();
    for (victim, (query, expected)) in QUERIES.into_iter().zip(stock).enumerate() {
        let report = rig
            .disturb(&mut application, query, || rig.lab.stop_node(Node::Worker(victim)).unwrap());
        assert_eq!(report.answer, *expected, "{query}");
        assert!(report.failed_stages > 0, "{query} lost nothing");
    }
}

#[test]
fn another_version_of_spark_and_a_missing_credential_are_refused_at_the_start() {
    let rig = Rig::new(0, Server::Executor, false);
    let (spark, folder) = (rig.spark(), rig.folder.path());
    let refusal = |setting: &str| format!("{:#}", with_plugin(&spark, &[setting]).err().unwrap());

    std::fs::write(folder.join("spark-version-info.properties"), "version=4.9.9\n").unwrap();
    let said = refusal(&format!(
        "spark.driver.extraClassPath={}:{}/*",
        folder.display(),
        install().unwrap().display()
    ));
    assert!(said.contains("and this is Spark 4.9.9"), "{said}");
    let said = refusal("spark.sluice.plaintext=false");
    assert!(said.contains("set either spark.sluice.credential"), "{said}");
}

#[test]
fn the_rival_counts_right() {
    let _host = HOST.lock();
    let line = "bench spark --untimed --workers 2 --size 20MB --samples 4 --spark-runs 1";
    sluice_testing::printed_by(
        Command::new(env!("CARGO_BIN_EXE_sluice-lab")).args(line.split(' ')),
    );
}
