//! The claim that lets one command at a time publish under a prefix on S3.
//!
//! It is an object that names its holder, and every change of it is conditional. The holder renews
//! it, so one that stays the same for a minute is that of a command which is dead or paused.

use crate::error::Result;
use sluice_storage::{Object, ObjectInfo};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(60);
const RENEW_EVERY: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Claim {
    object: Object,
    holder: String,
    /// Whether it was taken from a command that is dead or paused.
    pub is_taken_over: bool,
}

impl Claim {
    /// Takes the claim if it is free. A command that `waits` also takes one that is not renewed.
    pub fn take(object: Object, waits: bool) -> Result<Option<Claim>> {
        let mut claim = Claim { object, holder: crate::new_token(), is_taken_over: false };
        let (mut seen, mut since) = (None, Instant::now());
        loop {
            let found = claim.object.read_if_there()?;
            // A write whose answer was lost is repeated and then refused, so only a read can tell.
            if found.as_ref().is_some_and(|(_, content)| claim.is_own(content)) {
                return Ok(Some(claim));
            }
            let etag = found.map(|(about, _)| about.etag);
            claim.is_taken_over = etag.is_some();
            if etag != seen {
                (seen, since) = (etag.clone(), Instant::now());
            }
            match etag {
                Some(_) if !waits => return Ok(None),
                Some(_) if since.elapsed() < TIMEOUT => {}
                etag if claim.write(etag.clone().flatten())? => return Ok(Some(claim)),
                _ => {}
            }
            std::thread::sleep(POLL_EVERY);
        }
    }

    /// Returns whether the claim has been this command's ever since it was taken.
    pub fn is_held(&self) -> Result<bool> {
        Ok(self.own()?.is_some())
    }

    /// Keeps the claim while `work` runs, and then gives it up, unless another has taken it.
    pub fn hold<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (working, ended) = mpsc::channel::<()>();
        let result = std::thread::scope(|scope| {
            scope.spawn(move || {
                while ended.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
                    let _ = self.renew();
                }
            });
            let _working = working;
            work()
        });
        let release = || Ok(self.own()?.as_ref().map_or(Ok(()), Object::delete_unchanged)?);
        let released: Result<()> = release();
        if let (Ok(_), Err(error)) = (&result, released) {
            crate::warn(&format!("the output is whole, but its claim is left behind: {error}"));
        }
        result
    }

    fn renew(&self) -> Result<bool> {
        self.own()?.map_or(Ok(false), |own| self.write(own.etag))
    }

    fn own(&self) -> Result<Option<ObjectInfo>> {
        let found = self.object.read_if_there()?;
        Ok(found.filter(|(_, content)| self.is_own(content)).map(|(about, _)| about))
    }

    fn is_own(&self, content: &[u8]) -> bool {
        content.starts_with(self.holder.as_bytes())
    }

    /// No two writes have the same content, and so none have the same ETag.
    fn write(&self, etag: Option<String>) -> Result<bool> {
        let content = format!("{} {}\n", self.holder, crate::new_token());
        Ok(self.object.write_if(etag, content.into())?)
    }
}
