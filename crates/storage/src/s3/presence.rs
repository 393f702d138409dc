//! Telling an object that is gone from one that S3 will not show.
//!
//! S3 answers 403 for a missing object unless the key may list the whole bucket. So a refusal is followed by a read,
//! whose answer says what was refused, and by a listing of that one name. An object is called absent only if S3 has said so.

use super::{Key, Object, ObjectInfo, without_secrets};
use object_store::{Error, GetOptions, ObjectStoreExt};
use serde::Deserialize;
use sluice_mapreduce::{Failure, Result};

/// What S3 has said of a name.
#[derive(Clone, Debug)]
pub enum Presence {
    /// This object has it.
    There(ObjectInfo),
    /// No object has it.
    Absent,
    /// The key is valid, and may neither see the object nor learn whether there is one. This was the refusal.
    Hidden(String),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    #[serde(default)]
    contents: Vec<Listed>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
    size: u64,
    e_tag: Option<String>,
}

impl Object {
    /// Looks at the object. A key that S3 rejects, and any outage, is a failure.
    pub fn presence(&self) -> Result<Presence> {
        let mut found = self.try_once(async |Object { store, key, .. }| store.head(&key).await)?;
        if let Err(Error::PermissionDenied { .. }) = found {
            let first_byte = GetOptions::new().with_range(Some(0..1));
            found = self.try_once(async |Object { store, key, .. }| {
                store.get_opts(&key, first_byte).await.map(|read| read.meta)
            })?;
        }
        match found {
            Ok(meta) => Ok(Presence::There(self.describe(meta))),
            Err(Error::NotFound { .. }) => Ok(Presence::Absent),
            Err(error) if without_secrets(&error.to_string()) != "AccessDenied" => {
                Err(self.failure(error))
            }
            // A read needs that right only to be told that there is no object.
            Err(error) if error.to_string().contains("s3:ListBucket") => Ok(Presence::Absent),
            Err(error) => {
                let may_not_read = error.to_string().contains("s3:GetObject");
                let refusal = self.failure(error);
                match self.presence_in_listing(&refusal)? {
                    // It would be refused whatever lay there.
                    Presence::Hidden(_) if may_not_read => Err(refusal),
                    presence => Ok(presence),
                }
            }
        }
    }

    fn presence_in_listing(&self, refusal: &Failure) -> Result<Presence> {
        let bucket = Object { key: Key::default(), is_input: false, ..self.clone() };
        let hidden = Presence::Hidden(refusal.to_string());
        let answer = match bucket.ask(&[("list-type", "2"), ("prefix", self.key.as_ref())], None) {
            Ok(answer) => answer,
            Err(Failure::Fatal(_)) => return Ok(hidden),
            Err(outage) => return Err(outage),
        };
        let page: Page = quick_xml::de::from_reader(&*answer).map_err(|_| self.no_listing())?;
        Ok(match page.contents.into_iter().find(|listed| listed.key == self.key.as_ref()) {
            Some(Listed { size, e_tag, .. }) => {
                Presence::There(ObjectInfo { url: self.url(), bytes: size, etag: e_tag })
            }
            None if page.is_truncated => hidden,
            None => Presence::Absent,
        })
    }
}

/// Whether a read has failed because the object must first be restored from an archive.
pub fn is_in_cold_storage(failure: &Failure) -> bool {
    failure.to_string().contains("(InvalidObjectState)")
}
