//! A withdrawal is one entry of the log, so every scheduler waits for as long as it takes.

use sluice_catalog::persons::{Numbering, Persons};
use sluice_protocol::{ContentHash, DataFile, DeclaredGroup, Header, Location, Withdraw};

const FILES: u8 = 20;
const BARCODES: usize = 2048;

/// The processor time of this thread, which other work on the machine hardly changes.
fn own_time_ns() -> u64 {
    // The kernel brings it up to date when the thread gives way.
    std::thread::sleep(std::time::Duration::from_millis(1));
    let times = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    times.split(' ').next().unwrap().parse().unwrap()
}

/// What it takes to withdraw so many samples from files that have them all, and to find what the workers must remember.
fn cost_ns(samples: usize) -> u64 {
    let group =
        |number| DeclaredGroup { id: format!("{number}").into(), sample: format!("P{number}") };
    let header = Header::of(&Vec::from_iter((0..BARCODES).map(group)));
    let file = |run: u8| {
        let (hash, nowhere) = (ContentHash::of(&[run]), Location::Adopted(Vec::new()));
        let mut file = DataFile::new(format!("run{run}.sam"), 1, Some(hash), nowhere);
        file.labels.header = header.clone();
        file
    };
    let files = Vec::from_iter((0..FILES).map(file));
    let mut table = Persons::default();
    let mut numbering = Numbering::default();
    table.follow(&files, &mut numbering);
    let labels = (0..samples).map(|number| format!("P{number}")).collect();
    let before = own_time_ns();
    let (ruling, _) =
        table.plan_withdrawal(&files, &Withdraw { labels, ..Withdraw::default() }).unwrap();
    let news = table.withdraw(&ruling, &mut numbering);
    assert_eq!(table.withheld_files(&news).len(), samples);
    own_time_ns() - before
}

#[test]
fn a_withdrawal_of_many_samples_costs_little_more_than_one_of_a_few() {
    let few = cost_ns(2);
    let many = cost_ns(1000);
    assert!(many < 20 * few, "{many} ns against {few} ns");
}
