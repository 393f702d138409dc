//! Who may do what. Every request passes through `authorize`, and no other part of the leader
//! checks a right.

use crate::MetaState;
use crate::output_name;
use crate::protocol::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_PRINCIPALS: usize = 64;
const MAX_MEMBERS: usize = 4096;
const MAX_FOLDERS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessLists(pub BTreeMap<Resource, BTreeSet<Principal>>);

impl AccessLists {
    pub fn share(&mut self, Sharing { resource, with }: &Sharing) {
        self.0.entry(resource.clone()).or_default().extend(with.iter().cloned());
    }

    pub fn unshare(&mut self, Sharing { resource, with }: &Sharing) {
        let Some(principals) = self.0.get_mut(resource) else { return };
        with.iter().for_each(|principal| _ = principals.remove(principal));
        if principals.is_empty() {
            self.forget(resource);
        }
    }

    pub fn lists(&self, resource: &Resource, principal: &Principal) -> bool {
        self.0.get(resource).is_some_and(|all| all.contains(principal))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Resource, &BTreeSet<Principal>)> {
        self.0.iter()
    }

    pub fn forget(&mut self, resource: &Resource) {
        self.0.remove(resource);
    }

    pub fn check(&self, Sharing { resource, with }: &Sharing) -> Result<(), Refusal> {
        let is_group = |principal: &Principal| matches!(principal, Principal::Group(_));
        let limit = if let Resource::Group(_) = resource { MAX_MEMBERS } else { MAX_PRINCIPALS };
        let listed = self.0.get(resource).into_iter().flatten();
        let problem = match resource {
            _ if with.is_empty() => "name at least one user or group".into(),
            _ if with.len() > limit || BTreeSet::from_iter(listed.chain(with)).len() > limit => {
                format!("it can have {limit} users and groups at most; put users in a group")
            }
            Resource::Dataset(name) if Attachment::is_dataset(name) => "share its job".into(),
            Resource::Dataset(name) if Resource::in_catalog(name) != *resource => {
                "share it as a job".into()
            }
            Resource::Folder(path) if !path.starts_with('/') && !path.starts_with("s3://") => {
                "give an absolute path".into()
            }
            Resource::Destination(url) if !url.starts_with("s3://") => {
                "only prefixes on S3 are shared for writing".into()
            }
            Resource::Folder(_) | Resource::Destination(_)
                if !self.0.contains_key(resource) && self.places().count() >= MAX_FOLDERS =>
            {
                format!("{MAX_FOLDERS} folders are shared already; unshare one")
            }
            Resource::Group(_) if with.iter().any(is_group) => "only users can be members".into(),
            _ => return Ok(()),
        };
        Err(Refusal::invalid(format!("cannot share {resource}: {problem}")))
    }

    fn places(&self) -> impl Iterator<Item = (&Resource, &String)> {
        self.0.range(Resource::Folder(String::new())..).filter_map(|(resource, _)| match resource {
            Resource::Folder(path) | Resource::Destination(path) => Some((resource, path)),
            _ => None,
        })
    }
}

impl MetaState {
    pub fn owner(&self, resource: &Resource) -> Option<&String> {
        match resource {
            Resource::Dataset(name) => self.datasets.get(name).map(|entry| &entry.owner),
            Resource::Job(job) => self.jobs.get(job).map(|record| &record.spec.user),
            Resource::Folder(_) | Resource::Group(_) | Resource::Destination(_) => None,
        }
    }
}

pub fn submitter(spec: &JobSpec) -> (&str, Role) {
    let role = if spec.program.folders.is_none() { Role::Operator } else { Role::Client };
    (spec.program.submitter.as_deref().unwrap_or(&spec.user), role)
}

pub enum Object {
    Resource(Resource),
    Files(String),
    Cluster,
}

pub fn output_entry(job: JobId, owner: &str, action: Action, unix_ms: u64) -> AuditEntry {
    let (user, detail) = if action == Action::Write { (owner, "commit") } else { ("", "expiry") };
    AuditEntry {
        unix_ms,
        user: user.into(),
        as_operator: false,
        action,
        object: output_name(job),
        owner: Some(owner.into()),
        detail: detail.into(),
        allowed: true,
    }
}
