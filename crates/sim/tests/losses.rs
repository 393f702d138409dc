//! A failure costs about its share of the work: the customer's night on a twentieth of its machines.

use rayon::prelude::*;
use sluice_sim::NightlyJob;

#[test]
fn no_fault_of_a_large_site_adds_much_to_the_night() {
    let limits = [
        ("customer-undisturbed", 1.0),
        ("customer-worker-and-leader-lost", 1.08),
        ("customer-rack-lost", 1.15),
        ("customer-rack-cut", 1.015),
        ("customer-rolling-restart", 1.1),
    ];
    let time =
        |(name, _): (&str, f64)| NightlyJob::named(name).unwrap().scaled_to(20).run(1).delivered_s;
    let times_s: Vec<_> = limits.into_par_iter().map(time).collect();
    for ((name, limit), took_s) in limits.iter().zip(&times_s) {
        assert!(*took_s <= limit * times_s[0], "{name} took {took_s} s, against {} s", times_s[0]);
    }
}
