//! Deletes objects on S3 so that no late request can hit those of the next delivery.
//!
//! An ETag is not enough for that, since the next delivery may write the same bytes under the same
//! name. So each deletion is also presigned to expire soon, and these steps come in order:
//!
//! 1. The requests are signed.
//! 2. A *notice* in the scratch folder says when they expire.
//! 3. The command makes sure that it still has the claim.
//! 4. The requests are sent.
//!
//! Whoever takes the claim after step 3 finds the notice, and publishes nothing before the store's
//! own clock has passed that time. A notice is removed only when its requests are answered or have
//! expired. No pause and no wrong clock of a client can break this.
//!
//! A store that checks no signatures lets nothing expire. There a notice whose requests are unanswered
//! stays, and no delivery publishes an object that one of them could hit.

use crate::error::{Error, Result};
use rayon::prelude::*;
use sluice_protocol::Failure;
use sluice_storage::{ExpiringDeletion, Object, ObjectInfo};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// A notice has a line for each object. Its name goes on with the time, in seconds since 1970.
const NOTICE_PREFIX: &str = "deleting-until-";
/// The object that is written to read the store's clock.
const CLOCK: &str = "clock";
/// An expired request to delete this object, which never exists, shows whether the store refuses such.
const PROBE: &str = "probe";
/// This is shorter than a claim's timeout, so a successor seldom has to wait for it.
const FIRST_LIFE: Duration = Duration::from_secs(20);
/// On a store that is too slow for that, the life is doubled up to this.
const MAX_LIFE: Duration = Duration::from_secs(640);
/// The store's machines may disagree by this much about the time.
const MARGIN: Duration = Duration::from_secs(5);
/// S3 serves no client whose clock is so wrong that a notice would lie further ahead.
const MAX_WAIT: Duration = Duration::from_secs(3600);
const DELETIONS_AT_ONCE: usize = 256;

/// Deletes objects unless they have changed, for as long as `check_turn` allows.
pub(crate) fn delete(
    scratch: &Object,
    mut doomed: Vec<ObjectInfo>,
    check_turn: impl Fn() -> Result<()>,
) -> Result<()> {
    if doomed.is_empty() {
        return Ok(());
    }
    let lag = scratch.join(CLOCK)?.touch()?.duration_since(SystemTime::now()).unwrap_or_default();
    let (mut life, mut notices, mut in_doubt) = (FIRST_LIFE, Vec::new(), Vec::new());
    let mut delete_all = || {
        while !doomed.is_empty() {
            let some = doomed.split_off(doomed.len().saturating_sub(DELETIONS_AT_ONCE));
            let began = Instant::now();
            let signed = some.iter().map(|seen| Ok(ExpiringDeletion::sign(seen, life + lag)?));
            let signed = signed.collect::<Result<Vec<_>>>()?;
            let expires = signed.iter().fold(UNIX_EPOCH, |last, it| last.max(it.expires));
            let seconds = expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() + 1;
            let notice =
                scratch.join(&format!("{NOTICE_PREFIX}{seconds}-{}", crate::new_token()))?;
            notices.push(notice.url());
            let lines = some.iter().map(|it| line(&it.url, it.etag.as_deref()) + "\n");
            notice.write(String::from_iter(lines).into())?;
            check_turn()?;
            let sent: Vec<_> = signed.par_iter().map(ExpiringDeletion::send).collect();
            in_doubt.extend(signed.iter().any(ExpiringDeletion::is_in_doubt).then(|| notice.url()));
            let may_have_expired = began.elapsed() + MARGIN > life && life < MAX_LIFE;
            for (seen, outcome) in some.into_iter().zip(sent) {
                match outcome {
                    Err(_) if may_have_expired => doomed.push(seen),
                    outcome => outcome?,
                }
            }
            life *= if may_have_expired { 2 } else { 1 };
        }
        Ok(())
    };
    let deleted: Result<()> = delete_all();
    let settled = wait_for(scratch, &in_doubt).and_then(|lasting| {
        Ok(scratch.delete(notices.into_iter().filter(|it| !lasting.contains(it)))?)
    });
    deleted.and(settled)
}

/// What a notice says of an object that is to be deleted.
pub(crate) fn line(url: &str, etag: Option<&str>) -> String {
    format!("{} {}", etag.unwrap_or_default(), url.escape_debug())
}

/// Waits until the deletions of all notices among these URLs have expired. Returns the notices that
/// must stay, which is all of them if the store would carry out an expired request.
pub(crate) fn wait_for(scratch: &Object, urls: &[String]) -> Result<Vec<String>> {
    let notices = urls.iter().filter_map(|url| Some((expiry(url)?, url)));
    let Some((expires, url)) = notices.clone().max() else { return Ok(Vec::new()) };
    let probe = ObjectInfo { url: scratch.join(PROBE)?.url(), bytes: 0, etag: None };
    let probe = ExpiringDeletion::sign(&probe, Duration::from_secs(1))?;
    let expires = expires.max(probe.expires);
    while let Ok(left) = expires.duration_since(scratch.join(CLOCK)?.touch()? - MARGIN) {
        if left > MAX_WAIT {
            return Err(Error::Local(format!(
                "{url} says that another command may delete objects there for over an hour; end \
                 that command, check its machine's clock, and remove that object"
            )));
        }
        std::thread::sleep(left + Duration::from_secs(1));
    }
    // A clear refusal counts even if an earlier try went unanswered.
    let is_refused =
        probe.send().is_err_and(|why| matches!(why, Failure::Fatal(_)) || !probe.is_in_doubt());
    Ok(notices.filter(|_| !is_refused).map(|(_, url)| url.clone()).collect())
}

/// When the deletions expire that this object announces, if it is a notice.
pub(crate) fn expiry(url: &str) -> Option<SystemTime> {
    let (seconds, _) = url.rsplit('/').next()?.strip_prefix(NOTICE_PREFIX)?.split_once('-')?;
    UNIX_EPOCH.checked_add(Duration::from_secs(seconds.parse().ok()?))
}
