//! File systems that do not tell the truth about a file's length, its times or its being there.

use crate::sandbox::{Sandbox, has_tool};

const CLUSTER: &str = "trap 'sluice cluster down --dir inner >&2' EXIT
    sluice cluster up --dir inner --workers 2 --threads 1 --schedulers 1 >&2
    export SLUICE_CLUSTER=inner";

/// Runs a script for which `remote/text` shows `text` through FUSE. See `frozen_times.py` for the settings.
fn with_remote_text(settings: &str, script: &str) -> Option<String> {
    if !has_tool("unshare --map-root-user --mount true <>/dev/fuse") {
        return None;
    }
    let sandbox = Sandbox::new();
    sandbox.write("text", "123456789\n".repeat(50_000));
    sandbox.write("frozen_times.py", include_str!("frozen_times.py"));
    sandbox.write("script", script);
    Some(sandbox.shell(&format!(
        "mkdir remote
        {settings} unshare --map-root-user --mount python3 frozen_times.py text remote 'sh -e script'"
    )))
}

#[test]
fn a_file_whose_length_is_given_too_small_is_not_cut_short() {
    let script = format!(
        "sluice run wordcount -o out remote/text 2>&1 || true
        {CLUSTER}
        mkdir links; ln -s ../remote/text links
        sluice data put uploaded remote/text 2>&1 || true
        sluice data adopt adopted $PWD/links 2>&1 || true"
    );
    let Some(said) = with_remote_text("LENGTH=100", &script) else { return };
    assert_eq!(said.matches("given as 100, but it has content").count(), 3, "{said}");
}

#[test]
fn a_touched_source_without_a_time_of_birth_is_not_counted_beside_its_upload() {
    let script = format!(
        "{CLUSTER}
        sluice data put uploaded remote/text >&2; touch -d 2001-01-01 text
        sluice run wordcount data:uploaded remote/text 2>&1 || true
        sed -i s/1/0/ text; touch -d 2002-01-01 text
        sluice run wordcount -o out data:uploaded remote/text >&2"
    );
    let Some(said) = with_remote_text("THAWED=1", &script) else { return };
    assert!(said.contains("may be given twice"), "{said}");
}

#[test]
fn a_write_through_a_mapping_fails_the_job_that_reads_the_file() {
    let sandbox = Sandbox::with_cluster("--workers 2 --threads 1 --schedulers 1 --allow-stream");
    sandbox.write("mapped_write.py", include_str!("mapped_write.py"));
    for (folder, options) in
        ["/dev/shm", "."].into_iter().flat_map(|it| [(it, "--cluster= --threads=1"), (it, "")])
    {
        let said = sandbox.shell(&format!("python3 mapped_write.py {folder} {options}"));
        assert!(
            said.contains("changed") || said.contains("not the same"),
            "{folder} {options}: {said}"
        );
    }
}

#[test]
fn a_write_through_a_mapping_fails_the_job_on_an_overlay_in_memory_too() {
    if !has_tool("unshare --map-root-user --mount true") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("mapped_write.py", include_str!("mapped_write.py"));
    let script = format!(
        "mkdir lower layer merged; mount -t tmpfs none layer; mkdir layer/upper layer/work
        mount -t overlay none -o lowerdir=lower,upperdir=layer/upper,workdir=layer/work merged ||
            {{ echo no overlay; exit; }}
        {}
        python3 mapped_write.py merged",
        CLUSTER.replace("--threads", "--allow-stream --threads")
    );
    sandbox.write("script", script);
    let said = sandbox.shell("unshare --map-root-user --mount sh -e script");
    assert!(["changed", "not the same", "no overlay"].iter().any(|it| said.contains(it)), "{said}");
}

/// Each version of the file has one word.
const REWRITTEN: &str = "ON_OPEN='yes $(date +%N) | head -n 50000 >text'";
const COUNT: &str = "sluice run wordcount --split-size 50kB -o out remote/text 2>said >&2 &&
    cat out/part-* | wc -l || cat said";

#[test]
fn a_write_on_a_network_file_system_fails_a_job_on_one_machine() {
    let Some(said) = with_remote_text(REWRITTEN, COUNT) else { return };
    assert!(said.contains("changed while the job read it"), "{said}");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "versions are mixed"]
fn a_cluster_counts_one_version_of_a_file_on_a_network_file_system() {
    let said = with_remote_text(REWRITTEN, &format!("{CLUSTER}\n{COUNT}"));
    let said = said.expect("without FUSE, take it that versions are mixed");
    assert!(!said.trim().parse().is_ok_and(|words: u32| words > 1), "versions are mixed");
}

/// The settings of a mount that disguises a part of an output, and the command that puts the part behind it.
const OTHER_TIMES: (&str, &str) = ("", "ln -sf");
const OTHER_BYTES: (&str, &str) = ("ON_OPEN='tr 1 2 <old 1<>text'", "cp");

/// Overwrites `out` with a count of its own part, of which `old` is a copy, and `then` goes on.
fn overwrite_own_input((settings, show): (&str, &str), then: &str) -> Option<String> {
    let script = format!(
        "sluice run wordcount -o out text >&2; cp out/part-00000.tsv old
        {show} out/part-00000.tsv text
        sluice run wordcount -o out --overwrite remote/text >&2
        {then}"
    );
    with_remote_text(settings, &script)
}

#[test]
fn overwrite_keeps_its_input_that_a_mount_shows_with_other_times_or_bytes() {
    for scene in [OTHER_TIMES, OTHER_BYTES] {
        overwrite_own_input(scene, "cmp out.previous/part-00000.tsv old");
    }
}

#[test]
fn input_that_a_mount_shows_with_other_times_or_bytes_outlasts_a_second_overwrite() {
    let then = "echo word >other; sluice run wordcount -o out --overwrite other >&2
        for part in out*/part-*; do if cmp -s $part old; then echo kept; fi; done";
    let kept = [OTHER_TIMES, OTHER_BYTES].map(|scene| {
        let said = overwrite_own_input(scene, then);
        said.is_none_or(|said| said.contains("kept"))
    });
    assert_eq!(kept, [true; 2], "the input is deleted");
}

#[test]
fn overwrite_tells_an_input_on_fuse_from_an_output_of_the_same_length() {
    let script = "seq 10000 >words; sluice run wordcount -o out words >&2
        sed '$s/1$/2/' out/part-00000.tsv >text; cmp -s text out/part-00000.tsv && exit 1
        sluice run wordcount -o out --overwrite remote/text >&2";
    with_remote_text("", script);
}

/// The disk comes back when the worker opens a file that it has found in the bare mount point.
#[test]
fn a_linked_mount_that_returns_during_a_listing_is_listed() {
    let script = format!(
        "mkdir reads point disk; ln -s ../point reads/more; echo word >disk/late
        ln -s $PWD/remote/text point; ln -s $PWD/remote/text disk
        mount --bind disk point
        {CLUSTER}
        umount point
        sluice data adopt reads $PWD/reads >&2; sluice data ls reads"
    );
    let settings = "ON_OPEN='[ -e point/late ] || (sleep 0.5; mount --bind disk point)'";
    let Some(said) = with_remote_text(settings, &script) else { return };
    assert!(said.contains("more/late"), "{said}");
}

/// The disk goes when the one worker opens a file beside the link, and comes back at one in the bare mount point.
#[test]
fn a_linked_mount_that_goes_and_returns_during_a_listing_is_listed() {
    let script = format!(
        r#"mkdir reads point disk; ln -s ../point reads/more; echo word >disk/late; echo other >disk/text
        ln -s $PWD/remote/text point; ln -s $PWD/remote/text reads
        mount --bind disk point
        {CLUSTER}
        kill -9 $(grep -o '"pid": [0-9]*' inner/sluice-cluster.json | tail -n 1 | cut -d ' ' -f 2)
        sluice data adopt reads $PWD/reads --without worker-2 >&2; test -e gone; sluice data ls reads"#
    );
    let settings = "ON_OPEN='if mkdir gone 2>/dev/null; then umount point
        elif [ ! -e point/late ]; then mount --bind disk point; fi'";
    let Some(said) = with_remote_text(settings, &script) else { return };
    assert!(said.contains("more/late"), "{said}");
}

/// The client opens the remote file to list it, and again just before it submits the job.
#[test]
fn an_upload_that_comes_just_before_a_submission_is_not_counted_beside_its_touched_source() {
    let script = format!(
        "{CLUSTER}
        echo word >source; touch -r source listed; echo filler >filler
        sluice data put first filler >&2; sluice data put second remote/text >&2
        sed -i s/1/0/ text; touch -d 2002-01-01 text
        echo 'mkdir opened 2>/dev/null && exit; rm hook; touch -d 2001-01-01 source
            sluice data add first source --cluster inner >&2; touch -r listed source' >hook
        sluice run wordcount -o out source remote/text data:first data:second 2>&1 || true
        test ! -e out; sluice jobs"
    );
    let settings = "THAWED=1 ON_OPEN='[ ! -e hook ] || sh hook'";
    let Some(said) = with_remote_text(settings, &script) else { return };
    assert!(said.contains("given twice") || said.contains("has changed"), "{said}");
}

/// The same scene, but the source is remote too. It is uploaded with this `content` just before the
/// submission. `later` runs once the job is accepted and its client is gone.
fn after_an_upload_and_a_submission(content: &str, later: &str) -> Option<String> {
    let script = format!(
        r#"mkdir near; echo word >source; cp -p source listed; echo filler >filler
        cat >scene <<'END'
        {CLUSTER}
        sluice data put first filler >&2; sluice data put second remote/text >&2
        sed s/f/m/ filler >other; sluice data put third other >&2
        sed -i s/1/0/ text; touch -d 2002-01-01 text
        echo 'mkdir opened 2>/dev/null && exit; rm hook; echo {content} >source; touch -d 2001-01-01 source
            sluice data add first near/source --cluster inner >&2; cp -p listed source' >hook
        sluice submit wordcount near/source remote/text data:first data:second data:third >&2
        test ! -e hook; {later}
        sluice wait 1 -o out 2>&1 && cat out/part-* || true
END
        ON_OPEN= python3 frozen_times.py source near 'sh -e scene'"#
    );
    with_remote_text("THAWED=1 ON_OPEN='[ ! -e hook ] || sh hook'", &script)
}

#[test]
fn an_upload_is_not_counted_beside_its_touched_source_although_the_client_is_gone() {
    let Some(said) = after_an_upload_and_a_submission("word", "true") else { return };
    assert!(said.contains("given twice") && !said.contains("word\t2"), "{said}");
}

#[test]
fn an_upload_that_comes_just_after_a_submission_does_not_cancel_it() {
    let later = "sluice data add third remote/text >&2";
    let Some(said) = after_an_upload_and_a_submission("else", later) else { return };
    assert!(said.contains("word\t1"), "{said}");
}
