//! Converts the records of jobs and of their outputs.

use crate::conversion::Subject;
use crate::value::{Name, Result, Value};
use sluice_protocol::SharedOptions;
use sluice_v7 as v7;
use v7::protocol::{JobId, NamedBy, Program, Resource};

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(name: Name, new: &mut Value) -> Result<()> {
    match name {
        "Program" => {
            let options = new.remove("shared_options")?.read::<Option<String>>()?;
            let options =
                options.map_or(SharedOptions::Same, |options| SharedOptions::Other(options.into()));
            new.set("shared_options", &options)
        }
        // An open adoption with the `--allow-absent` of version 5 waits for everyone.
        "RollCall" if matches!(new, Value::Variant(_, "WhoeverIsUp", _)) => {
            *new = Value::of(&sluice_protocol::RollCall::Everyone)?;
            Ok(())
        }
        "Provenance" => {
            let remarks = new.remove("remarks")?;
            new.put("remarks", Value::Option(Some(remarks.into())))?;
            new.remove("supersedes").map(drop)
        }
        "LabelledFile" => new.set("name", &None::<u32>),
        "LoggedOutput" => new.set("is_abridged", &false),
        "FileReads" => {
            let sample: sluice_protocol::ReadSample = new.remove("sample")?.read()?;
            new.set("sample", &sluice_protocol::PackedSample::from(&sample))?;
            new.set("sketch", &sluice_protocol::ReadSketch::default())?;
            new.set("anchors", &sluice_protocol::Anchors::default())
        }
        "Handover" => new.set("departed", &std::collections::BTreeMap::<(), ()>::new()),
        "DeliveredVersion" => {
            let none = std::collections::BTreeMap::<(), ()>::new();
            new.set("retired", &none)?;
            new.set("dropped", &none)
        }
        _ => Ok(()),
    }
}

pub struct Jobs<'a> {
    old: &'a v7::MetaState,
}

impl<'a> Jobs<'a> {
    pub fn new(old: &'a v7::MetaState) -> Jobs<'a> {
        Jobs { old }
    }

    /// Before version 6, a job had no lineage, and its output no record of its `--sexes`.
    fn has_unknown_sexes(&self, output: &v7::Entry, program: &Program) -> bool {
        let Resource::Job(job) = Resource::in_catalog(&output.dataset.name) else { return false };
        let has_none =
            output.provenance.iter().all(|provenance| provenance.remarks == Default::default());
        let is_old = is_before_version_7(program)
            && self.old.jobs.get(&job).is_none_or(|job| job.lineage.is_none());
        // Options that were too large for the log are empty here.
        has_none && is_old && !program.options.contains(r#""sexes":null"#)
    }
}

/// Only `variants` had options that tell of its input.
fn is_before_version_7(program: &Program) -> bool {
    program.kind == "variants" && program.labels.names == NamedBy::Unrecorded
}

fn mark_shared_options(old: &Program, new: &mut Value) -> Result<()> {
    match is_before_version_7(old) && old.shared_options.is_none() {
        true => new.set("shared_options", &SharedOptions::Unknown),
        false => Ok(()),
    }
}

impl Subject for Jobs<'_> {
    fn entry(&self, old: &v7::Entry, new: &mut Value) -> Result<()> {
        let v7::Origin::Job { program, .. } = &old.origin else { return Ok(()) };
        if self.has_unknown_sexes(old, program) {
            for provenance in new.at("provenance")?.children() {
                provenance.put("remarks", Value::Option(None))?;
            }
        }
        mark_shared_options(program, new.at("origin.program")?)
    }

    fn job(&self, _: JobId, old: &v7::JobRecord, new: &mut Value) -> Result<()> {
        mark_shared_options(&old.spec.program, new.at("spec.program")?)
    }
}
