//! What keeps a message from ending its session by its size.
//!
//! Texts are [shortened](shorten) before they are sent. The sender measures every other message, and
//! if one is too large it does something [`Instead`]: it sends a list in halves, or fails the one job
//! or request that the message belongs to.

use crate::*;
use serde::Serialize;

/// The largest message in a session.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The largest list of a folder's files, which a worker sends in pieces.
pub const MAX_LISTING_BYTES: u64 = 256 << 20;
const LISTING_PIECE_BYTES: u64 = MAX_MESSAGE_BYTES as u64 / 2;

/// The longest reason for a failure or a refusal. These often quote what a user sent.
const MAX_REASON_BYTES: usize = 8 << 10;

/// About how many bytes a value takes in a message or in the log.
pub fn encoded_size(value: &impl Serialize) -> u64 {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    size.expect("plain data can be written") as u64
}

/// Cuts the middle out of a reason that is too long. Its start says what failed, and its end why.
pub fn shorten(reason: &mut String) {
    const GAP: &str = " [...] ";
    if reason.len() > MAX_REASON_BYTES + GAP.len() {
        let start = reason.floor_char_boundary(MAX_REASON_BYTES / 2);
        let end = reason.ceil_char_boundary(reason.len() - MAX_REASON_BYTES / 2);
        *reason = format!("{}{GAP}{}", &reason[..start], &reason[end..]);
    }
}

/// Says that something does not fit in a message.
pub fn too_large_to_send(what: &str) -> String {
    format!("{what} is larger than the {} MiB that one message may have", MAX_MESSAGE_BYTES >> 20)
}

/// What a sender does about a message that is too large.
#[derive(Debug, PartialEq)]
pub enum Instead<Sent, Answer> {
    /// It sends these in its place. Each is smaller.
    Send(Vec<Sent>),
    /// It sends nothing, and acts as if the other end had answered this.
    Assume(Answer),
    /// It ends the session. No user can make such a message grow.
    HangUp,
}

fn halves<T, Sent, Answer>(
    mut list: Vec<T>,
    message: impl Fn(Vec<T>) -> Sent,
) -> Instead<Sent, Answer> {
    let second = list.split_off(list.len().div_ceil(2));
    let halves = if second.is_empty() { Vec::new() } else { vec![message(list), message(second)] };
    Instead::Send(halves)
}

/// Divides a listing, unless it or one of its files is too large.
fn pieces_of(files: &[FoundFile]) -> Option<Vec<&[FoundFile]>> {
    let sizes = Vec::from_iter(files.iter().map(encoded_size));
    if sizes.iter().sum::<u64>() > MAX_LISTING_BYTES || sizes.iter().max()? > &LISTING_PIECE_BYTES {
        return None;
    }
    let (mut pieces, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (place, size) in sizes.into_iter().enumerate() {
        if bytes + size > LISTING_PIECE_BYTES {
            pieces.push(&files[start..place]);
            (start, bytes) = (place, 0);
        }
        bytes += size;
    }
    pieces.push(&files[start..]);
    Some(pieces)
}

impl Failure {
    /// [Shortens](shorten) its text.
    pub fn shorten(&mut self) {
        match self {
            Failure::Input(why)
            | Failure::UncertainBoundary(why)
            | Failure::Fatal(why)
            | Failure::Retryable(why)
            | Failure::Disk(why)
            | Failure::Unreadable(why)
            | Failure::Deleted(why)
            | Failure::Outage(why)
            | Failure::Damaged(why)
            | Failure::OtherFile(why)
            | Failure::OutsideRoots(why)
            | Failure::LacksFile(_, why) => shorten(why),
            // These are paths, which must stay as they are.
            Failure::Touched(_) | Failure::NotShared(_) => {}
            Failure::Indivisible
            | Failure::NotExclusive
            | Failure::NotLocal(_)
            | Failure::LostBlob(_)
            | Failure::LostSegment(_) => {}
        }
    }
}

impl ToLeader {
    /// [Shortens](shorten) the reasons that it gives.
    pub fn shorten_reasons(&mut self) {
        match self {
            ToLeader::Failed(_, _, failure)
            | ToLeader::Exported(_, Err(failure))
            | ToLeader::Transfer(_, TransferEvent::Failed(failure)) => failure.shorten(),
            ToLeader::Checked(_, failures) => failures.iter_mut().for_each(|it| it.1.shorten()),
            ToLeader::Examined(_, findings) => {
                for finding in findings {
                    if let Finding::Failed(failure) = finding {
                        failure.shorten();
                    }
                }
            }
            ToLeader::Listed(_, Err(why)) | ToLeader::Transfer(_, TransferEvent::Broken(why)) => {
                shorten(why)
            }
            _ => {}
        }
    }

    /// What to do if it is too large.
    pub fn instead(self) -> Instead<ToLeader, FromLeader> {
        let send = |message| Instead::Send(vec![message]);
        let refuse = |number| {
            let why = too_large_to_send("this request") + "; name fewer files at a time";
            Instead::Assume(FromLeader::Reply(number, Err(Refusal::too_large(why))))
        };
        match self {
            ToLeader::Mapped(job, _)
            | ToLeader::Flushed(job, _)
            | ToLeader::Reads(job, ..)
            | ToLeader::Failed(job, ..)
            | ToLeader::StageDone(job, _)
            | ToLeader::Checked(job, _)
            | ToLeader::Offered(job, _)
            | ToLeader::Reviewed(job, ..)
            | ToLeader::Sampled(job, _) => send(ToLeader::TooLarge(job)),
            ToLeader::Listed(number, Ok(ref files)) if let Some(pieces) = pieces_of(files) => {
                let ahead = pieces.into_iter().map(|piece| ToLeader::ListedAhead(piece.into()));
                Instead::Send(ahead.chain([ToLeader::Listed(number, Ok(Vec::new()))]).collect())
            }
            ToLeader::Listed(number, _) => {
                let why = format!(
                    "the folder's files have over {} MiB of paths and read groups, or one has over {} MiB; adopt \
                     fewer at a time",
                    MAX_LISTING_BYTES >> 20,
                    LISTING_PIECE_BYTES >> 20
                );
                send(ToLeader::Listed(number, Err(why)))
            }
            ToLeader::Examined(number, all) => halves(all, |some| ToLeader::Examined(number, some)),
            ToLeader::Unmounted((number, mut why)) => {
                shorten(&mut why);
                send(ToLeader::Unmounted((number, why)))
            }
            // The roster would not take it anyway.
            ToLeader::Storage(_) => Instead::Send(Vec::new()),
            ToLeader::Exported(number, _) => send(ToLeader::Exported(number, Err(large_export()))),
            ToLeader::KeptFiles { gained, lost } if gained.is_empty() => {
                halves(lost, |lost| ToLeader::KeptFiles { gained: Vec::new(), lost })
            }
            ToLeader::KeptFiles { gained, lost } if lost.is_empty() => {
                halves(gained, |gained| ToLeader::KeptFiles { gained, lost: Vec::new() })
            }
            ToLeader::KeptFiles { gained, lost } => Instead::Send(vec![
                ToLeader::KeptFiles { gained, lost: Vec::new() },
                ToLeader::KeptFiles { gained: Vec::new(), lost },
            ]),
            ToLeader::BlobsRead((number, all)) => {
                halves(all, |it| ToLeader::BlobsRead((number, it)))
            }
            ToLeader::Warning(..) => Instead::Send(Vec::new()),
            ToLeader::Request(number, _) => refuse(number),
            ToLeader::Try(tried) => refuse(tried.number),
            ToLeader::Heartbeat { .. }
            | ToLeader::Transfer(..)
            | ToLeader::Borrow(_)
            | ToLeader::Reduced(..)
            | ToLeader::LostBlob(_)
            | ToLeader::FoundBlob(_)
            | ToLeader::CopiesInDoubt
            | ToLeader::MemosStored(_)
            | ToLeader::NoRemains(_)
            | ToLeader::Stopping
            | ToLeader::Wiped
            | ToLeader::ListedAhead(_)
            | ToLeader::Syncing(_)
            | ToLeader::Kept(_)
            | ToLeader::Progress(_)
            | ToLeader::StepAdvanced(_)
            | ToLeader::Hashed(..)
            | ToLeader::BorrowForStorage { .. }
            | ToLeader::SlowSync(_)
            | ToLeader::HashedCopy(_)
            | ToLeader::TooLarge(_) => Instead::HangUp,
        }
    }
}

impl FromLeader {
    /// What to do if it is too large.
    pub fn instead(self) -> Instead<FromLeader, ToLeader> {
        let send = |message| Instead::Send(vec![message]);
        match self {
            FromLeader::Open(job, ..)
            | FromLeader::Plan(job, _)
            | FromLeader::Map(job, _)
            | FromLeader::Flush(job, ..)
            | FromLeader::Reduce(job, _)
            | FromLeader::RunStage(job, _)
            | FromLeader::Check(job, _)
            | FromLeader::FindKept(job, _)
            | FromLeader::Reuse(job, _) => Instead::Assume(ToLeader::TooLarge(job)),
            FromLeader::List(number, ..) => {
                let why = too_large_to_send("the order to list the folder");
                Instead::Assume(ToLeader::Listed(number, Err(why)))
            }
            FromLeader::Export(order) => {
                Instead::Assume(ToLeader::Exported(order.number, Err(large_export())))
            }
            FromLeader::Exported(task, _) => send(FromLeader::Exported(task, Err(large_export()))),
            FromLeader::Reply(number, _) => {
                let why = too_large_to_send("the answer to this request");
                send(FromLeader::Reply(number, Err(Refusal::too_large(why))))
            }
            FromLeader::Waiting(_) => send(FromLeader::Waiting(too_large_to_send("the reason"))),
            FromLeader::Delete(owner, blobs) => {
                halves(blobs, |half| FromLeader::Delete(owner, half))
            }
            // The blobs then cannot say whose they are.
            FromLeader::Label(_) => Instead::Send(Vec::new()),
            FromLeader::TellReads(job, ids) => halves(ids, |ids| FromLeader::TellReads(job, ids)),
            FromLeader::AbandonAll(all) => halves(all, FromLeader::AbandonAll),
            FromLeader::DropDamaged(blobs) => halves(blobs, FromLeader::DropDamaged),
            FromLeader::ReadBlobs((number, all)) => {
                halves(all, |it| FromLeader::ReadBlobs((number, it)))
            }
            FromLeader::Memos(all) => halves(all.to_vec(), |half| FromLeader::Memos(half.into())),
            FromLeader::Revoked(revoked) => halves(revoked, FromLeader::Revoked),
            FromLeader::Trash(blobs) => halves(blobs, FromLeader::Trash),
            FromLeader::Recover(blobs) => halves(blobs, FromLeader::Recover),
            FromLeader::Hash(copies) => halves(copies, FromLeader::Hash),
            FromLeader::HashRanges(ranges) => halves(ranges, FromLeader::HashRanges),
            // An examination that is not answered is given up.
            FromLeader::Examine(_) => Instead::Send(Vec::new()),
            FromLeader::DropKept(files, user) => {
                halves(files, |files| FromLeader::DropKept(files, user.clone()))
            }
            // The worker goes without the file, as it would if nobody sent it.
            FromLeader::Attach(_) => Instead::Send(Vec::new()),
            // The worker keeps the addresses that it knows.
            FromLeader::Schedulers(_) => Instead::Send(Vec::new()),
            FromLeader::Welcome { .. }
            | FromLeader::Redirect(_)
            | FromLeader::Goodbye(_)
            | FromLeader::Heartbeat
            | FromLeader::Transfer(_)
            | FromLeader::Loan(..)
            | FromLeader::Abandon(..)
            | FromLeader::Close(_)
            | FromLeader::Hashed(..)
            | FromLeader::NoLeader(_)
            | FromLeader::StopExport(_)
            | FromLeader::Storage(_)
            | FromLeader::StopList(_)
            | FromLeader::StoreMemos(_)
            | FromLeader::Wipe
            | FromLeader::Delivered(_)
            | FromLeader::AskAbout(_)
            | FromLeader::SlowCommit(_)
            | FromLeader::Sample(..) => Instead::HangUp,
        }
    }
}

/// After this failure the client downloads the part, and does the step itself.
fn large_export() -> Failure {
    Failure::Retryable(too_large_to_send("a step of the delivery"))
}
