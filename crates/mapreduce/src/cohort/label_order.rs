//! Sorts by labels, without comparing their text at each step.

use crate::block::prefix;

/// Puts some items in the order of their labels. Those with equal labels keep theirs.
pub fn sort_by_label<'l, T: Copy>(items: &mut Vec<T>, label_of: impl Fn(&T) -> &'l str) {
    if items.is_sorted_by_key(&label_of) {
        return;
    }
    // A cohort's names mostly begin alike, and differ within the next few letters.
    let shared =
        items.iter().map(&label_of).fold(label_of(&items[0]).as_bytes(), |shared, label| {
            &shared[..shared
                .iter()
                .zip(label.bytes())
                .take_while(|(one, other)| *one == other)
                .count()]
        });
    let key_of = |item| prefix(&label_of(item).as_bytes()[shared.len()..]);
    let mut keys = Vec::from_iter(items.iter().map(key_of).zip(0usize..));
    keys.sort_unstable_by_key(|(key, _)| *key);
    for alike in keys.chunk_by_mut(|one, next| one.0 == next.0).filter(|alike| alike.len() > 1) {
        alike.sort_unstable_by_key(|&(_, place)| (label_of(&items[place]), place));
    }
    *items = keys.into_iter().map(|(_, place)| items[place]).collect();
}

#[cfg(test)]
#[test]
fn the_order_is_that_of_a_stable_sort() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let rng = &mut StdRng::seed_from_u64(1);
    for count in 0..200 {
        let mut name = |_| {
            let start = ["S", "S-------", ""][rng.random_range(0..=count % 3)];
            let end =
                (0..rng.random_range(0..5)).map(|_| ['\0', 'a', 'é', 'ë'][rng.random_range(0..4)]);
            start.to_owned() + &String::from_iter(end)
        };
        let names = Vec::from_iter((0..count).map(&mut name));
        let mut found = Vec::from_iter(names.iter().map(String::as_str).zip(0..));
        let mut due = found.clone();
        due.sort();
        sort_by_label(&mut found, |(name, _)| name);
        assert_eq!(found, due);
    }
}
