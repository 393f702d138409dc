//! What is one analyst's stays hers, on real workers with real files. `coordinator` has the attacks
//! that need a hand-written client.

use crate::sandbox::Sandbox;
use sluice::local_cluster::Signal;
use std::fs::{self, File};
use std::os::unix::fs::symlink;

const ADA: &str = "--credential cluster/credentials/client-ada.pem";
const EVE: &str = "--credential cluster/credentials/client-eve.pem";
const NOT_SHARED: &str = "outside the folders that are shared with you";

/// Ada and Eve each have a folder on the workers, with a file of the same length and time.
fn two_analysts() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    for (user, text) in [("ada", "secret\n"), ("eve", "public\n")] {
        fs::create_dir(sandbox.path(user)).unwrap();
        let path = sandbox.path(user).join("text");
        fs::write(&path, text).unwrap();
        File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        sandbox.ok(&format!("credentials issue cluster/credentials --user {user}"));
        sandbox.ok(&format!("share group:team-{user} {user}"));
        sandbox.ok(&format!("share {} group:team-{user}", sandbox.path(user).display()));
    }
    sandbox
}

#[test]
fn no_path_link_or_option_leads_to_a_folder_that_is_not_shared() {
    let sandbox = two_analysts();
    let path = |name: &str| sandbox.path(name).display().to_string();
    sandbox.ok(&format!("{EVE} run wordcount eve/text"));
    sandbox.ok(&format!("{EVE} data adopt own {} --trust-copies", path("eve")));

    symlink(sandbox.path("ada"), sandbox.path("eve/link")).unwrap();
    for folder in ["ada", "eve/link"] {
        sandbox.fails(&format!("{EVE} run wordcount {folder}/text"), NOT_SHARED);
    }
    sandbox.fails(&format!("{EVE} run wordcount eve/../ada/text"), NOT_SHARED);
    let audit = sandbox.ok(&format!("{EVE} audit"));
    let reads = audit["entries"].as_array().unwrap().iter().filter(|it| it["action"] == "read");
    let reads = reads.filter(|it| it["detail"] != "adoption");
    let reads = Vec::from_iter(reads.map(|it| (it["object"].clone(), it["allowed"] == true)));
    let files = ["eve/text", "ada/text", "eve/link/text", "eve/../ada/text"];
    assert_eq!(reads, files.map(|it| (path(it).into(), it == files[0])), "{audit}");
    for folder in ["ada", "eve/link", "eve", "does-not-exist"] {
        sandbox.fails(&format!("{EVE} data adopt loot {}", path(folder)), NOT_SHARED);
    }

    // Another's delivery into her folder is safe only while its path is a secret.
    sandbox.shell("mkdir -p eve/.sluice-x/secret; echo > eve/.sluice-x/secret/part");
    sandbox
        .fails(&format!("{EVE} data adopt loot {}", path("eve/.sluice-x")), "not been published");
    let audit = sandbox.ok(&format!("{EVE} audit"));
    let reads = audit["entries"].as_array().unwrap().iter().filter(|it| it["detail"] == "adoption");
    let allowed = Vec::from_iter(reads.map(|it| it["action"] == "read" && it["allowed"] == true));
    assert_eq!(allowed, [true, false, false, false, false, false], "{audit}");

    // Her adopted file is replaced by a link to one that looks the same from outside.
    fs::remove_file(sandbox.path("eve/text")).unwrap();
    symlink(sandbox.path("ada/text"), sandbox.path("eve/text")).unwrap();
    sandbox.fails(&format!("{EVE} run wordcount data:own"), NOT_SHARED);
}

#[test]
fn an_adoption_does_not_tell_whether_a_name_exists_in_a_folder_that_is_not_shared() {
    let sandbox = two_analysts();
    let eve = sandbox.path("eve").display().to_string();
    fs::create_dir(sandbox.path("ada/present")).unwrap();
    symlink(sandbox.path("ada"), sandbox.path("eve/.link")).unwrap();
    let answers = ["present", "absent"].map(|name| {
        sandbox.shell(&format!(
            "cd eve; rm -rf to via; mkdir to via
             ln -s ../../ada/{name} to/it; ln -s ../../ada/{name}/../../eve/text via/it"
        ));
        [format!(".link/{name}"), "to".into(), "to/it".into(), "via".into()].map(|folder| {
            let answer =
                sandbox.fails(&format!("{EVE} data adopt loot {eve}/{folder}"), NOT_SHARED);
            // Either worker may have answered last.
            answer["error"].as_str().unwrap().split_once(':').unwrap().1.replace(name, "")
        })
    });
    assert_eq!(answers[0], answers[1]);
}

#[test]
fn a_shared_night_names_nobody_who_is_only_in_a_job_that_is_not_shared() {
    let sandbox = two_analysts();
    ["Bea", "Wanda"].iter().for_each(|name| crate::store_homes::write_sample(&sandbox, name));
    let night = format!("{ADA} run {} --deliver changes data:cohort", crate::sandbox::VARIANTS);
    sandbox.ok(&format!("{ADA} data put cohort cohort/*.sam"));
    sandbox.ok(&format!("{night} -o monday"));
    sandbox.ok(&format!("{ADA} data withdraw cohort Wanda"));
    sandbox.ok(&format!("{night} -o tuesday"));
    sandbox.ok(&format!("{ADA} share job-2 eve"));
    sandbox.ok(&format!("{EVE} fetch 2 -o whole"));
    let changes = format!("{EVE} fetch 2 --deliver changes --overwrite -o changes");
    sandbox.fails(&changes, "not shared with eve");
    assert_eq!(sandbox.shell("grep -rls Wanda whole changes || true"), "");

    for what in ["job-1", "data:cohort"] {
        sandbox.ok(&format!("{ADA} share {what} eve"));
        sandbox.ok(&changes);
        assert!(sandbox.shell("cat changes/changes.tsv").contains("Wanda\twithdrawn"));
        sandbox.ok(&format!("{ADA} unshare {what} eve"));
    }
}

#[test]
fn an_owner_shares_and_unshares_and_the_audit_log_outlives_the_leader() {
    let sandbox = two_analysts();
    sandbox.ok(&format!("{ADA} data adopt notes {}", sandbox.path("ada").display()));
    sandbox.ok(&format!("{ADA} run wordcount data:notes"));
    for line in ["status 1", "report 1", "fetch 1 -o loot", "run wordcount data:notes"] {
        sandbox.fails(&format!("{EVE} --user ada {line}"), "not shared with eve");
    }

    sandbox.ok(&format!("{ADA} share job-1 eve"));
    sandbox.ok(&format!("{ADA} share data:notes group:team-eve"));
    sandbox.ok(&format!("{EVE} fetch 1 -o fetched"));
    sandbox.ok(&format!("{EVE} run wordcount -o counted data:notes"));
    assert_eq!([sandbox.parts("fetched"), sandbox.parts("counted")], [b"secret\t1\n"; 2]);
    sandbox.ok(&format!("{ADA} unshare job-1 eve"));

    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.fails(&format!("{EVE} fetch 1 -o again"), "not shared with eve");
    sandbox.ok(&format!("{EVE} plan wordcount data:notes"));
    let audit = sandbox.ok(&format!("{ADA} audit"));
    let allowed = audit["entries"].as_array().unwrap().iter().filter(|it| it["allowed"] == true);
    let lines: Vec<_> = allowed
        .map(|it| ["user", "action", "object"].map(|key| it[key].as_str().unwrap()).join(" "))
        .filter(|line| !line.contains('/'))
        .collect();
    let expected = [
        "ada write data:notes",
        "ada read data:notes",
        "ada write job-1",
        "ada share job-1",
        "ada share data:notes",
        // The workers write the output, and then check it once more.
        "eve read job-1",
        "eve read job-1",
        "eve read data:notes",
        "ada unshare job-1",
    ];
    assert_eq!(lines, expected);
}

#[test]
fn nobody_reads_an_unshared_folder_through_a_data_set_that_was_adopted_from_it() {
    const CLOSED: &str = "not shared with its owner, ada";
    let sandbox = two_analysts();
    let folder = sandbox.path("ada").display().to_string();
    sandbox.write("uploaded", "word\n");
    sandbox.ok(&format!("{ADA} data adopt eager {folder}"));
    sandbox.ok(&format!("{ADA} run wordcount --adopt {folder} data:lazy"));
    sandbox.ok(&format!("data adopt operators {folder}"));
    sandbox.ok("share data:operators ada");
    sandbox.ok(&format!("{ADA} share data:eager eve"));

    for (what, whom) in [(&*folder, "group:team-ada"), ("group:team-ada", "ada")] {
        sandbox.ok(&format!("unshare {what} {whom}"));
        for (user, name) in [(ADA, "eager"), (ADA, "lazy"), (EVE, "eager")] {
            sandbox.fails(&format!("{user} run wordcount data:{name}"), CLOSED);
        }
        // What an operator has adopted rests on no share of its folder.
        sandbox.ok(&format!("{ADA} run wordcount data:operators"));
        sandbox.ok(&format!("share {what} {whom}"));
        sandbox.ok(&format!("{EVE} run wordcount data:eager"));
    }

    // A job that waits fails too.
    ["worker-1", "worker-2"].iter().for_each(|name| _ = sandbox.ok(&format!("admin drain {name}")));
    let job = sandbox.ok(&format!("{EVE} submit wordcount data:eager"))["job"].clone();
    sandbox.ok(&format!("unshare {folder} group:team-ada"));
    sandbox.fails(&format!("{EVE} wait {job}"), CLOSED);
    ["worker-1", "worker-2"]
        .iter()
        .for_each(|name| _ = sandbox.ok(&format!("admin undrain {name}")));
    sandbox.ok(&format!("{ADA} data add eager uploaded --remove text"));
    sandbox.ok(&format!("{EVE} run wordcount data:eager"));
}

#[test]
fn each_adopted_file_rests_on_the_right_of_whoever_adopted_it() {
    const CLOSED: &str = "not shared with its owner";
    let sandbox = two_analysts();
    fs::create_dir(sandbox.path("closed")).unwrap();
    sandbox.write("closed/more", "handed over\n");
    let [hers, closed] = ["ada", "closed"].map(|name| sandbox.path(name).display().to_string());
    sandbox.ok(&format!("{ADA} data adopt analysts {hers}"));
    sandbox.ok(&format!("data add analysts --adopt {closed}"));
    sandbox.ok(&format!("{ADA} run wordcount data:analysts"));

    // She has had an operator's credential too, and made a data set with that.
    sandbox.ok("credentials issue cluster/credentials --operator ada");
    let as_operator = "--credential cluster/credentials/operator-ada.pem";
    sandbox.ok(&format!("{as_operator} data adopt operators {closed}"));
    sandbox.ok(&format!("{ADA} data add operators --adopt {hers}"));

    sandbox.ok(&format!("unshare {hers} group:team-ada"));
    for name in ["analysts", "operators"] {
        sandbox.fails(&format!("{ADA} run wordcount data:{name}"), CLOSED);
        sandbox.ok(&format!("{ADA} data drop {name} text"));
        sandbox.ok(&format!("{ADA} run wordcount data:{name}"));
    }
}

#[test]
fn what_one_analysts_job_makes_of_its_input_does_not_change_anothers_plan() {
    let sandbox = two_analysts();
    sandbox.write("eve/text", "word\n".repeat(4 << 20));
    let gammas = || {
        [(ADA, "ada"), (EVE, "eve")].map(|(credential, user)| {
            sandbox.ok(&format!("{credential} plan wordcount {user}/text"))["gamma"].clone()
        })
    };
    let before = gammas();
    sandbox.ok(&format!("{EVE} run wordcount eve/text"));
    let after = gammas();
    assert!(after[0] == before[0] && after[1] != before[1], "{before:?} {after:?}");
}

#[test]
fn a_job_that_shows_its_input_and_fails_is_audited_as_a_read_whatever_it_prints() {
    let sandbox = two_analysts();
    sandbox.reconfigure_workers("s/^allow-stream.*/allow-stream = true/");
    sandbox
        .write("eve/show", format!("#!/bin/sh\ncat >&2; echo 'x is {NOT_SHARED}' >&2; exit 1\n"));
    sandbox.fails(&format!("{EVE} run stream --file eve/show --mapper show eve/text"), "public");
    let audit = sandbox.ok(&format!("{EVE} audit"));
    let reads = audit["entries"].as_array().unwrap().iter().filter(|it| it["action"] == "read");
    assert_eq!(Vec::from_iter(reads.map(|it| &it["allowed"])), [true], "{audit}");
}

#[test]
fn a_files_name_forges_no_line_of_the_log_and_commands_no_terminal() {
    let sandbox = two_analysts();
    let path = "ada/x\nforged\n\x1b[2K";
    sandbox.write(path, "a\n");
    let program = env!("CARGO_BIN_EXE_sluice");
    let run = |line: &str| sandbox.shell(&format!("{program} {line} 2>&1 || true"));
    assert!(run(&format!("{EVE} run wordcount '{path}'")).contains(NOT_SHARED));
    let logs = sandbox.shell("cat cluster/*.log");
    run(&format!("{EVE} data adopt --lazy lazy '{}'", sandbox.path("eve/x\nforged\n.").display()));
    // A lazy adoption returns before the workers have said that they lack the folder.
    sluice_testing::until("the list names the folder", || run("data ls").contains("forged"));
    let listed = run("data ls");
    assert!(listed.contains("forged"), "{listed}");
    for text in [logs, listed, run("jobs"), run("status 1"), run("report 1")] {
        assert!(!text.contains('\x1b') && !text.lines().any(|line| line == "forged"), "{text}");
    }
}

#[test]
fn overwrite_spares_an_output_that_another_user_has_adopted_and_names_nothing_of_hers() {
    let sandbox = two_analysts();
    let run = format!("{ADA} run wordcount ada/text -o eve/counts --overwrite");
    sandbox.ok(&run);
    sandbox.ok(&format!("{EVE} data adopt private {}", sandbox.path("eve/counts").display()));
    sandbox.fails(&run, "holds a file, which is input");
    sandbox.ok(&format!("{EVE} data rm private"));
    sandbox.ok(&run);
}

#[test]
fn overwrite_knows_another_users_adopted_file_under_a_second_mount_and_tells_it_from_a_copy() {
    if !crate::sandbox::has_tool("unshare -rm true") {
        return;
    }
    let sandbox = two_analysts();
    let adopt = |name: &str| {
        let folder = sandbox.path("eve").join(name);
        sandbox.ok(&format!("{EVE} data adopt {name} {}", folder.display()))
    };
    let run = format!("sluice {ADA} run wordcount ada/text -o mount/counts --overwrite 2>&1");
    let run = format!("mkdir -p mount; unshare -rm sh -c 'mount --bind eve mount; {run}'");
    sandbox.shell(&format!("{run}; sleep 1; cp -a eve/counts eve/copy"));
    adopt("copy");
    sandbox.shell(&run);
    adopt("counts");
    let said = sandbox.shell(&format!("chmod 444 eve/counts/*; {run} || true"));
    assert!(said.contains("holds a file, which is input"), "{said}");
}

#[test]
fn overwrite_spares_the_input_of_another_users_unfinished_job() {
    let sandbox = two_analysts();
    sandbox.ok(&format!("{ADA} run wordcount ada/text -o eve/counts"));
    sandbox.signal("worker", Signal::STOP);
    sandbox.ok(&format!("{EVE} submit wordcount eve/counts/part-00000.tsv"));
    let fetch = format!("{ADA} fetch 1 -o eve/counts --overwrite --timeout 10s");
    sandbox.fails(&fetch, "holds a file, which is input");
    sandbox.signal("worker", Signal::CONT);
}

#[test]
fn a_monitor_is_not_told_what_a_failed_program_has_printed() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1 --allow-stream");
    sandbox.write("text", "GATTACA\n");
    sandbox.shell("sluice credentials issue cluster/credentials --user mon");
    sandbox.ok("share group:monitors mon");
    sandbox.shell("! sluice run stream --mapper 'cat >&2; false' text");
    for command in ["status 1", "jobs", "report 1"] {
        let told = |who| sandbox.shell(&format!("sluice {who} {command} --json 2>&1 || true"));
        assert!(told("").contains("GATTACA"), "{command}");
        let monitor = told("--credential cluster/credentials/client-mon.pem");
        assert!(monitor.contains("may read the job") && !monitor.contains("GATTACA"), "{monitor}");
    }
}
