//! The one verdict on an adopted file, given what the holders of its copies have said.
//!
//! | some holder says | the file is |
//! |---|---|
//! | other content lies there, or behind its link | changed. A job that reads the file leaves [that](super::other_copies) for later if it has another copy, but takes no other link. |
//! | it is cut short | changed, unless some other copy or a stand-in may be sound |
//! | it may not look, or its disk gives an error | in doubt. Only a job that reads the file may take another copy. |
//! | it is unchanged, or gone | settled |
//! | nothing, since all are dead, hang or lack their disks | unchecked |

use sluice_protocol::Verdict;
use sluice_slots::NodeId;

/// What a holder is asked about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Aspect {
    Content,
    /// The link by which the copy was adopted.
    Link,
}

/// Where a job gets a file's records.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Origin {
    Store,
    /// From any sound copy, or from a stand-in.
    Copies,
}

#[derive(Clone, Copy)]
pub(super) struct Circumstances {
    pub origin: Origin,
    pub has_stand_in: bool,
    pub is_shared: bool,
}

/// What a worker has said of one copy, if any has.
pub(super) type Answer = Option<(Verdict, NodeId)>;

#[derive(Debug, PartialEq)]
pub(super) enum FileVerdict<'a> {
    Changed(NodeId),
    /// This worker has met this error.
    InDoubt(NodeId, &'a Verdict),
    Settled,
    Unchecked,
}

/// Whether this one answer makes a file changed, whatever the others will be.
pub(super) fn is_decisive(origin: Origin, aspect: Aspect, verdict: &Verdict) -> bool {
    *verdict == Verdict::Rewritten && (origin == Origin::Store || aspect == Aspect::Link)
}

/// Whether some copy has been found to have the adopted content.
pub(super) fn is_found<'a>(mut answers: impl Iterator<Item = (Aspect, &'a Answer)>) -> bool {
    answers.any(|answer| matches!(answer, (Aspect::Content, Some((Verdict::Unchanged, _)))))
}

/// The verdict on a file, once no more answers are awaited.
pub(super) fn judge<'a>(
    answers: impl Iterator<Item = (Aspect, &'a Answer)> + Clone,
    Circumstances { origin, has_stand_in, is_shared }: Circumstances,
) -> FileVerdict<'a> {
    let is_found = is_found(answers.clone());
    let asks_content = answers.clone().any(|(aspect, _)| aspect == Aspect::Content);
    let is_seen = |(aspect, answer): (Aspect, &Answer)| match answer {
        _ if aspect == Aspect::Link && asks_content => false,
        Some((Verdict::Unchanged | Verdict::Gone | Verdict::CutShort, _)) => true,
        // A folder of shared storage looks the same to a worker that lacks the mount.
        Some((Verdict::FolderGone, _)) => !is_shared,
        _ => false,
    };
    let is_silent = |answer: &Answer| matches!(answer, None | Some((Verdict::Away, _)));
    let may_have_sound_copy =
        is_found || has_stand_in || answers.clone().any(|(_, answer)| is_silent(answer));
    let has_other_source =
        is_found || has_stand_in || !asks_content && answers.clone().any(is_seen);

    let mut doubt = None;
    for (aspect, answer) in answers.clone() {
        let Some((verdict, worker)) = answer else { continue };
        let takes_other_copy = origin == Origin::Copies && aspect == Aspect::Content && is_found;
        match verdict {
            _ if takes_other_copy => {}
            Verdict::Rewritten => return FileVerdict::Changed(*worker),
            Verdict::CutShort if !may_have_sound_copy => return FileVerdict::Changed(*worker),
            Verdict::Faulty(_) if origin == Origin::Copies && has_other_source => {}
            _ if verdict.error().is_some() => doubt = Some(FileVerdict::InDoubt(*worker, verdict)),
            _ => {}
        }
    }
    match doubt {
        Some(doubt) => doubt,
        None if answers.clone().any(is_seen) => FileVerdict::Settled,
        None => FileVerdict::Unchecked,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all_answers() -> Vec<Option<Verdict>> {
        use Verdict::*;
        let errors = [Faulty, Refused, Hidden].map(|error| error("why".into()));
        let others = [Unchanged, Gone, FolderGone, Away, CutShort, Rewritten];
        others.into_iter().chain(errors).map(Some).chain([None]).collect()
    }

    #[test]
    fn a_night_goes_on_only_without_other_content_and_without_an_error_that_could_hide_it() {
        let pairs = all_answers()
            .into_iter()
            .flat_map(|one| all_answers().into_iter().map(move |other| [one.clone(), other]));
        for (pair, has_stand_in) in pairs.flat_map(|pair| [(pair.clone(), false), (pair, true)]) {
            let answers = pair.clone().map(|verdict| verdict.map(|verdict| (verdict, NodeId(0))));
            let verdict = judge(
                answers.iter().map(|answer| (Aspect::Content, answer)),
                Circumstances { origin: Origin::Store, has_stand_in, is_shared: false },
            );
            let has = |sought: Verdict| pair.contains(&Some(sought));
            let is_changed = matches!(verdict, FileVerdict::Changed(_));
            let goes_on = matches!(verdict, FileVerdict::Settled | FileVerdict::Unchecked);
            let is_dead = |said: &Option<Verdict>| matches!(said, None | Some(Verdict::Away));
            let is_fine = |said: &Option<Verdict>| {
                matches!(said, Some(Verdict::Unchanged | Verdict::Gone | Verdict::FolderGone))
            };
            if has(Verdict::Rewritten) {
                assert!(is_changed, "{pair:?}");
            } else if pair.iter().flatten().any(|said| said.error().is_some()) {
                assert!(!goes_on, "{pair:?}");
            } else if pair.iter().all(is_dead) {
                assert_eq!(verdict, FileVerdict::Unchecked);
            } else if pair.iter().all(|said| is_dead(said) || is_fine(said)) {
                assert_eq!(verdict, FileVerdict::Settled, "{pair:?}");
            }
        }
    }
}
