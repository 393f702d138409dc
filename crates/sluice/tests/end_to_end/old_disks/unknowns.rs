//! What an old release did not record is unknown, and what depends on it is refused until its owner settles that.

use super::{COUNT, Old};
use crate::sandbox::Sandbox;
use sluice_protocol::ContentHash;
use std::fs;

/// Restores the backup of a version, as if the old release had written `new` for each `old` of the same length.
fn restored_with(version: u8, old: &str, new: &str) -> Option<Old> {
    let cluster = Old::of_version(version)?;
    let path = cluster.sandbox.path("old/backup");
    let mut backup = fs::read(&path).unwrap();
    let (hash, body) = backup[b"sluice backup\n".len()..].split_at_mut(32);
    let places =
        Vec::from_iter((0..body.len()).filter(|at| body[*at..].starts_with(old.as_bytes())));
    assert!(!places.is_empty(), "the backup has no `{old}`");
    for at in places {
        body[at..at + old.len()].copy_from_slice(new.as_bytes());
    }
    hash.copy_from_slice(&ContentHash::of(body).0);
    fs::write(path, backup).unwrap();
    cluster.keep_only_the_backup();
    cluster.sandbox.restart();
    Some(cluster)
}

/// Ways to make `/mnt/links` lead to the files of `/mnt/eager`, and to point its `b.bam` at other reads.
const LINKS: [[&str; 2]; 2] = [
    ["mkdir links && ln -s ../eager/{a,b}.bam links", "ln -sf ../other/b.bam links"],
    ["ln -s eager links", "ln -sfn other links"],
];

fn runs() -> [String; 2] {
    [
        format!("{COUNT} -o out --overwrite data:eager"),
        format!("{COUNT} --deliver changes --since none data:eager"),
    ]
}

#[track_caller]
fn all_jobs_notice(sandbox: &Sandbox, relink: &str) {
    runs().iter().for_each(|run| _ = sandbox.ok(run));
    sandbox.shell(&format!(
        "cd old/mnt && mkdir other && cp ../a.bam other && cp ../d.bam other/b.bam && {relink}"
    ));
    runs().iter().for_each(|run| _ = sandbox.fails(run, "b.bam has changed"));
    sandbox.ok("data add eager --replace --adopt /mnt/links b.bam");
    runs().iter().for_each(|run| _ = sandbox.ok(run));
    sandbox.ok(&format!("{COUNT} --cluster= -o here old/a.bam old/c.bam old/d.bam"));
    assert!(sandbox.vcf("out") == sandbox.vcf("here"));
}

#[test]
fn the_links_of_a_data_set_from_one_folder_follow_from_the_audit_log() {
    for [link, relink] in LINKS {
        let Some(old) = restored_with(5, "adoption of /mnt/eager", "adoption of /mnt/links") else {
            return;
        };
        old.sandbox.shell(&format!("cd old/mnt && {link}"));
        all_jobs_notice(&old.sandbox, relink);
    }
}

#[test]
fn jobs_are_refused_until_files_with_unknown_links_are_adopted_again() {
    for [link, relink] in LINKS {
        let Some(old) = restored_with(5, "adoption of /mnt/eager", "something of no matter") else {
            return;
        };
        let sandbox = &old.sandbox;
        sandbox.shell(&format!("cd old/mnt && {link}"));
        sandbox
            .fails("run wordcount data:eager", "a.bam and 1 more into eager and recorded no links");
        sandbox.ok("data add eager --replace --adopt /mnt/links a.bam");
        sandbox.fails(&runs()[0], "adopted b.bam into eager and recorded no links");
        sandbox.ok("data add eager --replace --adopt /mnt/links");
        all_jobs_notice(sandbox, relink);
    }
}

#[test]
fn the_owner_settles_the_link_of_an_archived_file_without_that_file() {
    let Some(old) = restored_with(6, "adoption of /mnt/archived", "something of no relevance")
    else {
        return;
    };
    let sandbox = &old.sandbox;
    let night = format!("{COUNT} --deliver changes -o night data:cohort");
    // A withdrawal settles nothing.
    sandbox.ok("data withdraw cohort S005");
    sandbox.fails(&night, "sluice data confirm-links cohort");
    sandbox.ok("credentials issue cluster/credentials --user bob");
    sandbox.ok("share data:cohort bob");
    sandbox.fails(
        "--credential cluster/credentials/client-bob.pem data confirm-links cohort",
        "only uid-0",
    );
    sandbox.ok("data confirm-links cohort");
    assert_eq!(sandbox.ok(&night)["report"]["store"]["used"]["new_files"], 0);
}

fn night_since_the_last_of_version_5(old: &Old) -> String {
    format!("{COUNT} --genotypes --deliver changes -o night data:reads --since {}", old.job(4))
}

#[test]
fn changes_are_not_counted_from_a_night_whose_sexes_are_unknown() {
    let Some(old) = restored_with(5, r#""sexes":null"#, r#""sexes":"sx""#) else { return };
    old.sandbox.fails(&night_since_the_last_of_version_5(&old), "did not record its --sexes");
    old.sandbox
        .ok(&format!("{COUNT} --genotypes --deliver changes --since none -o night data:reads"));
    assert_eq!(old.sandbox.shell("grep -c added night/changes.tsv").trim(), "3");
}

#[test]
fn they_are_counted_from_an_old_night_that_had_none() {
    let Some(old) = restored_with(5, "sexes", "sexes") else { return };
    old.sandbox.ok(&night_since_the_last_of_version_5(&old));
    assert_eq!(old.sandbox.shell("tail -n +2 night/changes.tsv"), "sample\tchange\n");
}

/// The second has options of over 8 kB, also without its sheet.
#[test]
fn the_readers_of_an_old_job_are_refused_until_it_is_shared_again() {
    use sluice_client::{Client, Contact};
    use sluice_protocol::{JobId, Principal, Request, Resource, Sharing};

    let mut sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.set("SLUICE_USER", "uid-0");
    ["scheduler", "worker"]
        .iter()
        .for_each(|kind| sandbox.signal(kind, sluice::local_cluster::Signal::KILL));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/6-shared.tar.gz");
    sandbox.shell(&format!(
        "rm -r cluster/scheduler-1 cluster/worker-? cluster/credentials && tar --extract --no-same-owner -f {archive}"
    ));
    sandbox.restart();
    let mut contact = Contact::parse(sandbox.path("cluster").to_str().unwrap()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut owner = Client::new(&contact).unwrap();
    contact.credential = Some(sandbox.path("cluster/credentials/client-bob.pem"));
    let mut reader = Client::new(&contact).unwrap();
    let bob = "--credential cluster/credentials/client-bob.pem";
    for job in [2, 6] {
        // The old release has shared it like this.
        let sharing = Sharing {
            resource: Resource::Job(JobId(job)),
            with: vec![Principal::User("bob".into())],
        };
        runtime.block_on(owner.change(Request::Share(sharing))).unwrap();
        let advice = format!("repeat `sluice share job-{job} bob`");
        sandbox.fails(&format!("{bob} fetch {job} -o none"), &advice);
        let output = format!("job-{job}");
        assert!(
            runtime.block_on(reader.dataset(&output)).unwrap_err().to_string().contains(&advice)
        );
        let whole = runtime.block_on(owner.dataset(&output)).unwrap().1.unwrap();
        assert_eq!(whole.attachments.len(), usize::from(job == 6));

        sandbox.ok(&format!("share job-{job} bob"));
        for attachment in &whole.attachments {
            assert!(
                runtime.block_on(reader.dataset(&attachment.dataset)).is_err(),
                "the old sheet is shared"
            );
        }
        let shared = runtime.block_on(reader.dataset(&output)).unwrap().1.unwrap();
        let mut options = shared.options;
        for attachment in &shared.attachments {
            sandbox.ok(&format!("{bob} data get {} -o options", attachment.dataset));
            options = sandbox.shell("cat options/*");
        }
        let options =
            format!("{:?}", serde_json::from_str::<sluice_variants::Variants>(&options).unwrap());
        assert!(!options.contains("pair.sam"), "the old sheet is shared");
        sandbox.ok(&format!("{bob} fetch {job} -o his --overwrite"));
        sandbox.ok(&format!("fetch {job} -o own --overwrite"));
        assert!(sandbox.vcf("his") == sandbox.vcf("own"));
    }
}
