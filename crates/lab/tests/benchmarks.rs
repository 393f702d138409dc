//! The benchmarks, in small shapes: right answers, and peaks as the meter counts them. No time is
//! judged.

use serde_json::Value;
use sluice_cohort::Records;
use sluice_lab::{Lab, Shape};
use sluice_testing::printed_by;
use std::process::{Command, Stdio};
use std::sync::Mutex;

const SMALL_NIGHTLY: &str =
    "--workers 12 --slots 3 --size 24MB --samples 12 --map-time 3s --port-rate 2Mbit";
const SMALL_CONGESTED: &str =
    "--workers 12 --slots 3 --size 36MB --samples 18 --map-time 3s --port-rate 2Mbit";
const SMALL_EXCHANGE: &str = "--workers 16 --slots 4";

/// One lab at a time: a small host could not keep the nodes of several alive.
static HOST: Mutex<()> = Mutex::new(());

fn bench(name: &str, flags: &str) -> Value {
    let _host = HOST.lock();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_sluice-lab"));
    lab.args(["bench", name, "--json", "--untimed", "--timeout", "5m"]);
    let figures = printed_by(lab.args(flags.split_whitespace()));
    let figures: Value = serde_json::from_str(&figures).unwrap();
    assert_eq!(figures["correct"], true);
    figures
}

/// A figure that must be there. Compared as an `Option`, a missing one would be less than any.
#[track_caller]
fn number(figures: &Value, name: &str) -> f64 {
    figures[name].as_f64().unwrap_or_else(|| panic!("there is no number `{name}` in {figures}"))
}

/// Asserts that these figures are positive, and that none is less than the one before.
#[track_caller]
fn assert_ascending(figures: &Value, names: &[&str]) {
    let numbers: Vec<_> = names.iter().map(|name| number(figures, name)).collect();
    assert!(numbers[0] > 0.0 && numbers.is_sorted(), "{names:?} are {numbers:?} in {figures}");
}

#[test]
fn a_small_nightly_job_fills_the_slots_and_does_not_beat_the_bound() {
    let figures = bench("nightly", SMALL_NIGHTLY);
    assert_eq!(figures["peak_transfers"], 3, "{figures}");
    assert_ascending(&figures, &["map_bound_s", "bound_s", "wall_s"]);
}

#[test]
fn a_congested_job_is_encrypted_metered_and_delivered() {
    let logs = tempfile::tempdir().unwrap();
    let flags = format!("{SMALL_CONGESTED} --mislabeled 1 --logs {}", logs.path().display());
    let figures = bench("congested", &flags);
    assert_eq!(figures["tls"], true);
    assert_ascending(&figures, &["map_bound_s", "bound_s", "wall_s"]);
    assert_ascending(&figures, &["bound_s", "delivered_s"]);
    let [night_s, adopt_s, delivered_s] =
        ["night_s", "adopt_s", "delivered_s"].map(|name| number(&figures, name));
    assert!(adopt_s > 0.0 && (night_s - adopt_s - delivered_s).abs() < 0.01, "{figures}");
    assert_ascending(&figures, &["left_out_bytes", "bytes_before_commit"]);
    assert_ascending(&figures, &["metered_bytes", "bytes_before_commit", "input_bytes"]);
    let report = std::fs::read(logs.path().join("timed/report.json")).unwrap();
    assert!(serde_json::from_slice::<Value>(&report).unwrap()["trace"].is_object());
}

#[test]
fn a_client_with_slow_storage_reads_little_of_its_output() {
    let figures = bench("slow-client", &format!("{SMALL_CONGESTED} --min-alt-reads 1"));
    let share = number(&figures, "client_read_bytes") / number(&figures, "vcf_bytes");
    assert!(share > 0.0 && share < 0.2, "{figures}");
}

#[test]
fn files_that_were_never_seen_are_counted_and_their_copies_compared() {
    let figures = bench("first-night", SMALL_CONGESTED);
    assert_eq!(figures["adopt_s"], 0.0);
    assert_ascending(&figures, &["map_bound_s", "delivered_s", "proved_s"]);
    let copies_read = number(&figures, "read_bytes_until_proved") / number(&figures, "input_bytes");
    assert!(copies_read >= 2.0, "a copy was taken on trust: {figures}");
}

#[test]
fn workers_of_many_threads_count_shared_files_at_their_disks_speed() {
    let figures = bench("big-machines", "--workers 4 --threads 8 --size 12MB --map-time 2s");
    assert_eq!((&figures["threads"], &figures["adopt_s"]), (&8.into(), &0.0.into()));
    assert_ascending(&figures, &["input_bytes", "read_bytes"]);
    assert_ascending(&figures, &["map_bound_s", "delivered_s"]);
}

#[test]
fn a_fast_port_is_measured_both_ways_and_its_bytes_arrive() {
    let figures = bench("fast-port", "--port-rate 2Gbit --size 30MB");
    assert_ascending(&figures, &["each_way_gbit_s"]);
    assert!(2.0 * number(&figures, "session_cpu_s_per_gb") < number(&figures, "cpu_s_per_gb"));
}

#[test]
fn both_of_two_nights_are_counted_right() {
    let figures = bench("second-night", &format!("{SMALL_CONGESTED} --replaced 2"));
    assert_ascending(&figures, &["map_bound_s", "bound_s", "delivered_s"]);
    assert_ascending(&figures, &["first_map_bound_s", "first_delivered_s"]);
    assert_ascending(&figures, &["first_input_bytes", "first_read_bytes"]);
    assert_ascending(&figures, &["new_bytes", "read_bytes"]);
    let [read, input] = ["read_bytes", "input_bytes"].map(|name| number(&figures, name));
    assert!(read < input / 2.0 && number(&figures, "reused_share") > 0.5, "{figures}");
    assert_eq!(figures["base"]["settled_labels"], 16, "{figures}");
}

#[test]
fn one_copy_of_the_input_is_enough() {
    let figures = bench("one-copy", &format!("{SMALL_CONGESTED} --skip-delivery"));
    assert_ascending(&figures, &["bound_s", "wall_s"]);
    assert_ascending(&figures, &["map_bound_s", "wall_s"]);
}

#[test]
fn jobs_with_uneven_keys_count_right() {
    for keys in ["words", "lists", "kmers", "site"] {
        let shape = "--workers 4 --slots 2 --size 4MB --map-time 1s --port-rate 20Mbit";
        let figures = bench("skew", &format!("--keys {keys} {shape}"));
        assert_ascending(&figures, &["map_bound_s", "bound_s", "wall_s"]);
    }
}

#[test]
fn the_rival_that_hands_out_blocks_counts_right() {
    let flags = "--policy dynamic --min-alt-reads 2 --skip-delivery";
    let figures = bench("congested", &format!("{SMALL_CONGESTED} {flags}"));
    assert_eq!(figures["strategy"], "dynamic");
    assert!(number(&figures, "peak_transfers") > 3.0, "{figures}");
}

/// The fault tests choose a rival in the same way.
#[test]
fn a_job_whose_token_names_equal_shares_has_one_map_output_for_each_worker() {
    let figures = bench("nightly", &format!("{SMALL_NIGHTLY} --strategy equal --skip-delivery"));
    assert_eq!(figures["installments"], 12, "{figures}");
}

#[test]
fn slow_transfers_share_the_slots_and_their_weights_fill_them() {
    let figures = bench("mixed-ports", "--workers 8 --slots 2 --size 3MB --undisturbed 1s");
    assert_eq!(figures["peak_transfers"], 2, "{figures}");
    assert!(number(&figures, "peak_unweighted") > 2.0, "{figures}");
}

#[test]
fn a_job_in_racks_fills_the_uplinks_and_keeps_within_them() {
    let figures = bench("racks", &format!("{SMALL_CONGESTED} --racks 3 --uplink-slots 1"));
    assert_eq!(figures["peak_uplink_transfers"], 1, "{figures}");
}

#[test]
fn a_small_exchange_fills_the_slots() {
    let figures = bench("exchange", SMALL_EXCHANGE);
    assert_eq!(figures["peak_transfers"], 4, "{figures}");
    assert!(number(&figures, "transfers") >= 16.0 * 15.0, "{figures}");
}

#[test]
fn each_plan_gives_the_right_answer_on_a_noisy_machine_and_the_worst_regret_is_reported() {
    let size = "--workers 4 --size 4MB --samples 6 --map-time 0.5s";
    let figures = bench("plans", &format!("--shape pooled,sites --noisy {size}"));
    let shapes = figures["shapes"].as_array().unwrap();
    assert_eq!(shapes.len(), 2);
    for shape in shapes {
        let (one, two) = (&shape["one_stage"], &shape["two_stages"]);
        assert_eq!((number(one, "stages"), number(two, "stages")), (1.0, 2.0), "{shape}");
        let better_s = number(one, "wall_s").min(number(two, "wall_s"));
        let regret = number(&shape["chosen"], "wall_s") / better_s;
        assert!((number(shape, "regret") - regret).abs() < 1e-3, "{shape}");
    }
    let worst = shapes.iter().map(|shape| number(shape, "regret")).fold(0.0, f64::max);
    assert_eq!(number(&figures, "regret"), worst);
}

#[test]
fn a_new_leader_predicts_a_job_before_its_workers_are_up() {
    let figures =
        bench("forecast", "--pair congested --workers 4 --size 4MB --samples 6 --map-time 1s");
    assert!(number(&figures, "predicted_s") > 0.0, "{figures}");
}

#[test]
fn only_the_rivals_that_ignore_slots_exceed_them() {
    for (policy, exceeds) in [("rounds", false), ("pull", true), ("flood", true)] {
        let figures = bench("exchange", &format!("{SMALL_EXCHANGE} --policy {policy}"));
        assert_eq!(number(&figures, "peak_transfers") > 4.0, exceeds, "{figures}");
    }
}

#[test]
fn a_lost_reducer_costs_only_time() {
    let figures = bench("nightly-loss", SMALL_NIGHTLY);
    assert_ascending(&figures, &["lost_at_s", "wall_s"]);
}

#[test]
fn a_reducer_lost_late_in_the_mapping_costs_only_time() {
    let figures = bench("congested-loss", SMALL_CONGESTED);
    assert_ascending(&figures, &["lost_at_s", "wall_s"]);
    assert!(number(&figures, "lost_at_mapped") >= 0.8, "{figures}");
    assert!(number(&figures, "wall_over_undisturbed") > 0.0, "{figures}");
}

#[test]
fn so_does_a_reducer_whose_transfers_are_too_small_for_the_meter() {
    let flags = format!("{SMALL_CONGESTED} --stages 2 --waves 3 --undisturbed 4s");
    let figures = bench("congested-loss", &flags);
    assert_ascending(&figures, &["lost_at_s", "wall_s"]);
    assert!(number(&figures, "lost_at_mapped") >= 0.8, "{figures}");
}

#[test]
fn a_lost_rack_costs_only_time() {
    let figures = bench("rack-loss", &format!("{SMALL_CONGESTED} --undisturbed 4s"));
    assert_ascending(&figures, &["lost_at_s", "wall_s"]);
    assert!(number(&figures, "lost_workers") >= 2.0, "{figures}");
}

#[test]
fn two_sick_reducers_cost_only_time() {
    let flags = format!("{SMALL_CONGESTED} --undisturbed 4s --skip-delivery");
    let figures = bench("congested-sick", &flags);
    assert_ascending(&figures, &["sick_at_s", "wall_s"]);
    assert_ne!(figures["slow_link"].as_str().unwrap(), figures["slow_sync"].as_str().unwrap());
}

#[test]
fn a_new_leader_fills_the_slots_again() {
    let figures = bench("failover", &format!("{SMALL_EXCHANGE} --port-rate 1Mbit"));
    assert!(figures["refill_s"].is_number(), "{figures}");
}

#[test]
fn a_wide_shuffle_resumes_in_sweeps_under_a_new_leader() {
    let flags = "--workers 40 --slots 2 --port-rate 2Mbit --policy sweeps";
    let figures = bench("wide-failover", flags);
    for name in ["resumed_s", "longest_step_s", "swept_transfers"] {
        assert!(number(&figures, name) > 0.0, "{figures}");
    }
}

#[test]
fn small_jobs_run_beside_the_nightly_one() {
    let figures = bench("night", &format!("{SMALL_NIGHTLY} --small-jobs 3"));
    for name in ["small_p95_s", "small_alone_s", "wall_s", "alone_wall_s"] {
        assert!(number(&figures, name) > 0.0, "{figures}");
    }
}

#[test]
fn the_kernel_is_compared_with_samtools() {
    let figures = bench("kernel", "--size 4MB --samples 2");
    assert!(number(&figures, "mpileup_cpu_s") > 0.0, "{figures}");
    assert!(number(&figures, "hifi_bcftools_s") > 0.0, "{figures}");
    assert!(number(&figures, "stored_bytes") > 4.0 * number(&figures, "zlib_bytes"), "{figures}");
}

#[test]
fn cram_of_every_kind_of_read_is_counted_right_and_compared_with_samtools() {
    let figures = bench("cram", "--size 2MB --samples 2");
    assert!(number(&figures, "cpu_over_samtools") > 0.0, "{figures}");
}

#[test]
fn sparse_reads_on_a_long_reference_count_right() {
    let figures = bench("human", "--genome-size 40MB --samples 2");
    assert!(number(&figures, "exome_rows") > 100.0, "{figures}");
    assert!(number(&figures, "cpu_over_inflate") > 0.0, "{figures}");
}

#[test]
fn whole_chromosomes_count_right_in_every_format_and_on_a_cluster() {
    let figures = bench("genomes", "--genome-size 4MB");
    for kind in ["four_levels_3_1", "eight_levels_3_0", "bam", "exome", "large"] {
        assert!(number(&figures, &format!("{kind}_rows")) > 20.0, "{figures}");
        assert!(number(&figures, &format!("{kind}_samtools_s")) > 0.0, "{figures}");
    }
    assert!(number(&figures, "night_s") > 0.0, "{figures}");
}

/// Runs the customer's 400 workers on 16 cores or more, and 25 for each core on a smaller host.
#[test]
fn the_largest_cluster_that_the_host_can_run_counts_right_within_the_slots() {
    let cores = std::thread::available_parallelism().unwrap().get().clamp(2, 16);
    let (workers, slots) = (25 * cores, 3.0 * cores as f64);
    // On ports this slow, a TLS handshake for each tiny transfer would take most of the time.
    let shape =
        format!("--workers {workers} --map-time 10s --port-rate 1Mbit --skip-delivery --plaintext");
    let figures = bench("nightly", &format!("{shape} --size {}", workers * 2_500_000));
    // With a tenth of the data most transfers are one packet, which the meter sees for no time at
    // all, so the peak need not reach the slots.
    assert!((2.0..=slots).contains(&number(&figures, "peak_transfers")), "{figures}");

    // Few samples have a long genome, which can be cut for two reducers a slot. Sent all at once,
    // it makes transfers of seven packets or more.
    let (bytes, reducers) = (workers * 5_000_000, workers / 4);
    let long = format!("{shape} --size {bytes} --samples 8 --reducers {reducers} --strategy equal");
    let figures = bench("nightly", &long);
    assert_eq!(number(&figures, "peak_transfers"), slots, "{figures}");
}

#[test]
fn two_jobs_an_upload_and_a_download_share_the_slots() {
    let _host = HOST.lock();
    let folder = tempfile::tempdir().unwrap();
    let records = Records::generate(&folder.path().join("records"), 6, 200_000, 1).unwrap();
    let lab = Lab::start(&folder.path().join("lab"), Shape::new(8, 3, 625_000)).unwrap();
    lab.start_cluster().unwrap();
    let start = |words: &str, files: &[_]| {
        let mut command = lab.sluice().unwrap();
        command.current_dir(folder.path()).args(words.split(' ')).args(files).stdout(Stdio::null());
        command.spawn().unwrap()
    };
    assert!(start("data put first", &records.files).wait().unwrap().success());

    lab.reset_meter().unwrap();
    let clients = [
        start("run sort --user ada --download -o one data:first", &[]),
        start("run sort --user bob --download -o two data:first", &[]),
        start("data put second", &records.files),
        start("data get first -o back", &[]),
    ];
    for mut client in clients {
        assert!(client.wait().unwrap().success());
    }
    assert_eq!(lab.meter().unwrap().peak_transfers, 3);
    records.check(&folder.path().join("one")).unwrap();
    records.check(&folder.path().join("two")).unwrap();
    for file in &records.files {
        let back = folder.path().join("back").join(file.file_name().unwrap());
        assert!(std::fs::read(back).unwrap() == std::fs::read(file).unwrap());
    }
}
