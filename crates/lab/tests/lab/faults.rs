//! Each fault hits its node, and only that, and ends.

use crate::rig::*;
use sluice_lab::Fault::*;
use sluice_lab::Node::{self, Worker};
use std::fs;
use std::io::Write;
use std::time::{Duration, Instant, SystemTime};

const VICTIM: Node = Worker(0);

fn rig() -> Option<Rig> {
    Rig::start(bare(3, 2, 10 * MBIT))
}

/// Whether a datagram from one worker is cut on its way to another. If it is not, it must arrive.
fn is_cut(rig: &Rig, from: usize, to: usize) -> bool {
    let (mut listener, before) = (rig.listen(Worker(to), "7401"), rig.meter().unwrap());
    said(rig.peer(Worker(from), &format!("shout worker-{to} 7401 hello")));
    eventually(|| {
        rig.meter()
            .is_ok_and(|now| now.cut_packets + now.packets > before.cut_packets + before.packets)
    });
    let cut = rig.meter().unwrap().cut_packets > before.cut_packets;
    assert!(cut || listener.line() == "hello");
    cut
}

#[test]
fn partitions_cut_what_they_name_until_healed() {
    let Some(rig) = rig() else { return };
    let cuts = || [(0, 1), (1, 0), (0, 2), (1, 2)].map(|(from, to)| is_cut(&rig, from, to));
    for (other, one_way, expected) in [
        (vec![], false, [true, true, true, false]),
        (vec![], true, [true, false, true, false]),
        (vec![Worker(1)], false, [true, true, false, false]),
    ] {
        rig.fault(Partition { side: vec![VICTIM], other, one_way }).unwrap();
        assert_eq!(cuts(), expected);
        rig.fault(Heal).unwrap();
    }
    assert_eq!(cuts(), [false; 4]);
    assert!(rig.fault(Kill(Worker(3))).is_err());
}

#[test]
fn control_suffers_the_same_cuts() {
    let Some(rig) = rig() else { return };
    let _listener = rig.listen(Worker(1), "7400");
    rig.fault(Partition { side: vec![VICTIM], other: vec![], one_way: false }).unwrap();
    let mut sender = Running::start(rig.peer(VICTIM, "send worker-1 7400 8"));
    eventually(|| rig.meter().unwrap().cut_packets > 0);
    assert_eq!(rig.meter().unwrap().control_packets, 0);
    rig.fault(Heal).unwrap();
    assert_eq!(sender.line(), "cubic");
}

#[test]
fn loss_takes_its_share() {
    let Some(rig) = rig() else { return };
    let _listener = rig.listen(Worker(2), "7401");
    rig.fault(Loss(VICTIM, 0.25)).unwrap();
    said(rig.peer(VICTIM, "shout worker-2 7401 x 900"));
    eventually(|| rig.meter().is_ok_and(|reading| reading.cut_packets + reading.packets == 900));
    assert!((135..315).contains(&rig.meter().unwrap().cut_packets), "seven deviations from 225");
    rig.fault(Loss(VICTIM, 0.0)).unwrap();
    assert!(!is_cut(&rig, 0, 1));
}

#[test]
fn a_slow_link_is_slow() {
    let Some(rig) = rig() else { return };
    let _listener = rig.listen(Worker(1), "7401");
    rig.fault(SlowLink(VICTIM, Some(MBIT))).unwrap();
    said(rig.peer(VICTIM, "send worker-1 7401 100000"));
    assert!(rig.meter().unwrap().goodput_bytes_per_s < MBIT as f64);
}

#[test]
fn pause_and_kill_reach_every_process_on_the_node() {
    let Some(rig) = rig() else { return };
    let mut family = Running::start(
        rig.shell(VICTIM, "setsid sleep 1000 & echo $$; read word; echo $word; wait"),
    );
    let (shell, _bystander) = (family.line(), rig.listen(Worker(1), "7401"));
    rig.fault(Pause(VICTIM)).unwrap();
    assert!(
        said(rig.shell(Worker(2), &format!("grep State /proc/{shell}/status"))).contains("stopped")
    );
    writeln!(family.0.stdin.as_ref().unwrap(), "awake").unwrap();
    rig.fault(Resume(VICTIM)).unwrap();
    assert_eq!((family.line(), rig.usage([VICTIM]).unwrap().processes), ("awake".into(), 2));

    rig.fault(Kill(VICTIM)).unwrap();
    assert_eq!(family.0.wait().unwrap().code(), Some(128 + 9));
    assert_eq!([VICTIM, Worker(1)].map(|node| rig.usage([node]).unwrap().processes), [0, 1]);
}

#[test]
fn a_disk_is_corrupted_rolled_back_and_wiped() {
    let Some(rig) = rig() else { return };
    let (file, input) = (rig.disk(VICTIM).join("state"), rig.input_dir(VICTIM).join("reads"));
    let corrupt = Corrupt { node: VICTIM, under: String::new(), seed: 1 };
    assert!(rig.fault(corrupt.clone()).is_err() && rig.fault(RollBack(VICTIM)).is_err());
    fs::write(&file, [0; 100]).and(fs::write(&input, "ACGT")).unwrap();

    rig.fault(Snapshot(VICTIM)).and(rig.fault(corrupt)).unwrap();
    assert_eq!(fs::read(&file).unwrap().iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
    rig.fault(RollBack(VICTIM)).unwrap();
    assert_eq!(fs::read(&file).unwrap(), [0; 100]);
    rig.fault(Wipe(VICTIM)).unwrap();
    assert!(!file.exists() && input.exists());
    rig.fault(Destroy(VICTIM)).unwrap();
    assert!(!input.exists());
}

#[test]
fn a_full_disk_refuses_writes_there_and_nowhere_else() {
    let Some(rig) = rig() else { return };
    let write = |folder: &std::path::Path| {
        rig.shell(VICTIM, "dd if=/dev/zero of=file count=1").current_dir(folder).output().unwrap()
    };
    rig.fault(DiskFull(VICTIM, true)).unwrap();
    assert!(String::from_utf8_lossy(&write(&rig.disk(VICTIM)).stderr).contains("No space left"));
    assert!(write(rig.dir.path()).status.success());
    rig.fault(DiskFull(VICTIM, false)).unwrap();
    assert!(write(&rig.disk(VICTIM)).status.success());
}

#[test]
fn reads_and_syncs_are_slowed() {
    let Some(rig) = rig() else { return };
    let takes = |script: &str| {
        let (since, mut command) = (Instant::now(), rig.shell(VICTIM, script));
        command.current_dir(rig.input_dir(VICTIM));
        said(command);
        since.elapsed()
    };
    fs::write(rig.input_dir(VICTIM).join("reads"), [0; 500_000]).unwrap();
    rig.fault(ReadRate(VICTIM, Some(1_000_000))).unwrap();
    assert!(
        takes("dd if=reads of=/dev/null & dd if=reads of=/dev/null; wait")
            > Duration::from_millis(950)
    );
    rig.fault(SlowSync(VICTIM, Duration::from_secs(1))).unwrap();
    assert!(takes("sync reads") > Duration::from_secs(1));
}

#[test]
fn a_read_that_is_under_way_ends_with_its_fault() {
    let Some(rig) = rig() else { return };
    let input = rig.input_dir(VICTIM);
    fs::write(input.join("reads"), [0; 500_000]).unwrap();
    for afterwards in [None, Some(10_000_000)] {
        rig.fault(ReadRate(VICTIM, Some(1))).unwrap();
        let mut command = rig.shell(VICTIM, "dd if=reads of=/dev/null bs=500000 && touch done");
        let mut reader = command.current_dir(&input).spawn().unwrap();
        std::thread::sleep(Duration::from_secs(2));
        assert!(!input.join("done").exists(), "it has not waited");
        rig.fault(ReadRate(VICTIM, afterwards)).unwrap();
        eventually(|| input.join("done").exists());
        assert!(reader.wait().unwrap().success());
        fs::remove_file(input.join("done")).unwrap();
    }
}

#[test]
fn a_clock_jumps_on_one_node() {
    let Some(rig) = rig() else { return };
    rig.fault(Clock(VICTIM, -86_400_000)).unwrap();
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let days_off = |node| {
        ((said(rig.shell(node, "date +%s")).parse::<f64>().unwrap() - now_s) / 86_400.0).round()
    };
    assert_eq!([VICTIM, Worker(1)].map(days_off), [-1.0, 0.0]);
}
