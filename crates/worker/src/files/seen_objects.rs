//! The objects that one job has found to be as they were listed.

use sluice_protocol::PlainFile;
use std::collections::BTreeMap;
use std::sync::Mutex;

/// Their ETags. Each spares a request for every split. No other job may rely on them, since it may read nothing of an
/// object, or only what is cached.
#[derive(Default)]
pub struct SeenObjects(pub(crate) Mutex<BTreeMap<PlainFile, Option<String>>>);
