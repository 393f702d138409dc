//! A lab across three boxes, which are themselves the nodes of a lab.

use crate::rig::*;
use serde_json::Value;
use sluice_lab::Node::Worker;
use sluice_lab::{Fault, Lab, Shape};
use std::fs;

#[test]
fn workers_on_other_boxes_meet_at_the_one_switch() {
    let Some(outer) = Rig::start(Shape { port_buffer_bytes: 1 << 20, ..bare(3, 6, 50 * MBIT) }) else {
        return;
    };
    let dir = |number| outer.disk(Worker(number));
    let on_box = |number, words: &str| {
        let mut command = outer.command(Worker(number), SLUICE_LAB);
        command.args(words.split(' ')).arg("--dir").arg(dir(number));
        command
    };
    let mut others =
        [1, 2].map(|number| Running::start(on_box(number, "join --switch worker-0 --trunk-port 4000")));
    let shape = "--workers 4 --slots 4 --port-rate 2Mbit --no-engine";
    let up =
        said(on_box(0, &format!("up --json {shape} --boxes worker-0,worker-1,worker-2 --trunk-port 4000")));
    assert_eq!(serde_json::from_str::<Value>(&up).unwrap()["calibration"]["streams"], 4);

    // The calibration's streams are between workers, and none of those is on the first box.
    let lab = Lab::attach(&dir(0)).unwrap();
    assert!(lab.calibration().unwrap().carried_bytes_per_s > 0.0 && !lab.disk(Worker(0)).exists());
    lab.fault(Fault::SlowLink(Worker(0), Some(MBIT / 2))).unwrap();
    assert!(lab.calibrate().unwrap().require().is_err());
    lab.fault(Fault::Partition { side: vec![Worker(2)], other: vec![], one_way: false }).unwrap();
    assert!(lab.calibrate().unwrap_err().to_string().contains("cannot reach worker-2"));

    fs::write(lab.input_dir(Worker(3)).join("reads"), "ACGT").unwrap();
    lab.deliver_input().unwrap();
    assert_eq!(fs::read(dir(2).join("lab.d/worker-3/input/reads")).unwrap(), b"ACGT");

    lab.down().unwrap();
    assert!(others.iter_mut().all(|other| other.0.wait().unwrap().success()));
    assert!((0..3).all(|number| fs::read_dir(dir(number)).unwrap().next().is_none()));
}
