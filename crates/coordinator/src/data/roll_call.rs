//! The roll call, by which an adoption of a whole folder knows that it lacks no file.
//!
//! Every worker on the roster must answer, and as many as the roster's size says, since one that has
//! never joined has files too. The only exceptions are the workers that the user names.

use super::list;
use crate::cluster::Cluster;
use sluice_protocol::{AdoptOptions, Refusal, RollCall};
use std::collections::BTreeSet;

/// How many workers there are, if anybody has said.
pub(super) fn roster_size(cluster: &Cluster) -> Option<usize> {
    cluster.meta().workers.size(cluster.settings().expect_workers).map(|size| size as usize)
}

/// The roster, with the workers whose first joining is still on its way into the log.
fn members(cluster: &Cluster) -> BTreeSet<&String> {
    let up = cluster.workers().iter().filter(|(_, worker)| worker.up && !worker.is_compute_only);
    cluster.meta().workers.iter().chain(up.map(|(_, worker)| &worker.name)).collect()
}

/// The draining workers that are still asked. They do not count towards the roster's size, since their
/// replacements may already have files.
fn leaving<'a>(cluster: &'a Cluster, roll_call: &RollCall) -> Vec<&'a String> {
    let is_leaving = |name: &&String| {
        cluster.meta().draining.contains(*name) && !roll_call.excused().contains(*name)
    };
    members(cluster).into_iter().filter(is_leaving).collect()
}

/// How many workers the roster lacks of its size.
fn vacancies(cluster: &Cluster, roll_call: &RollCall) -> usize {
    let staying = members(cluster).len() - leaving(cluster, roll_call).len();
    roster_size(cluster).unwrap_or(0).saturating_sub(staying)
}

/// The excused workers that are not on the roster. Each stands for one that has never joined.
fn strangers<'a>(cluster: &Cluster, roll_call: &'a RollCall) -> Vec<&'a String> {
    let members = members(cluster);
    roll_call.excused().iter().filter(|name| !members.contains(name)).collect()
}

/// How many workers are expected, are not excused, and have never joined.
pub(super) fn never_joined(cluster: &Cluster, roll_call: &RollCall) -> usize {
    vacancies(cluster, roll_call).saturating_sub(strangers(cluster, roll_call).len())
}

/// Refuses an adoption whose roll call could never be complete, or excuses a worker that there is not.
pub(super) fn check(cluster: &Cluster, options: &AdoptOptions) -> Result<(), Refusal> {
    let roll_call = &options.roll_call;
    if !options.only.is_empty() || *roll_call == RollCall::AnyOne {
        return Ok(());
    }
    if roster_size(cluster).is_none() {
        return Err(Refusal::invalid(format!(
            "nothing says how many workers there are, and one that has yet to join may have files \
             ({} have joined); name the files, give --shared if the folder is on shared storage, or \
             have an operator run `sluice admin roster-size N` or set --expect-workers",
            members(cluster).len()
        )));
    }
    let strangers = strangers(cluster, roll_call);
    if strangers.len() > vacancies(cluster, roll_call) {
        return Err(Refusal::not_found(format!(
            "--without names {}, and there is no such worker; `sluice nodes` lists them",
            list(strangers.into_iter())
        )));
    }
    Ok(())
}

/// Says who has yet to answer, if anybody has. A worker that is refused for having another's name has
/// files too.
pub(super) fn missing(
    cluster: &Cluster,
    roll_call: &RollCall,
    has_answered: impl Fn(&str) -> bool,
) -> Option<String> {
    let is_silent = |name: &&String| !roll_call.excused().contains(*name) && !has_answered(name);
    let namesakes = Vec::from_iter(cluster.namesakes());
    let mut who = vec![list(members(cluster).into_iter().filter(is_silent).chain(&namesakes))];
    let unknown = never_joined(cluster, roll_call);
    who.extend((unknown > 0).then(|| match list(leaving(cluster, roll_call).into_iter()) {
        leaving if leaving.is_empty() => format!("{unknown} of --expect-workers that never joined"),
        leaving => format!("{unknown} that should join in place of {leaving}"),
    }));
    who.retain(|some| !some.is_empty());
    (!who.is_empty()).then(|| who.join(", "))
}

/// What a user can do about workers that do not answer.
pub(super) const ADVICE: &str = "start those workers, name the files that you expect, give --without \
    WORKER, or give --shared if the folder is on shared storage. For a worker that is gone for good, an \
    operator runs `sluice admin forget`, and `sluice admin roster-size` if none takes its place";
