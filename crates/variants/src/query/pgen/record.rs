//! One row's genotypes as a record of a PLINK 2 `.pgen` file, in the shortest of the forms that need no other row.
//!
//! A *code* is a call's [`AlleleCount::dosage`](crate::output::AlleleCount::dosage).

/// A list of differences has a table of contents with an entry for each so many.
const GROUP: usize = 64;

/// The types of record.
const TWO_BITS: u8 = 0;
const ONE_BIT: u8 = 1;
/// Plus the code of the samples that it does not list, which must not be 1.
const SPARSE: u8 = 4;

/// Appends a record, and returns its type.
pub fn append(codes: &[u8], out: &mut Vec<u8>) -> u8 {
    let counts = [0, 1, 2, 3].map(|code| count(codes, code));
    let mut by_count = [0, 1, 2, 3u8];
    by_count.sort_by_key(|code| std::cmp::Reverse(counts[usize::from(*code)]));
    let [first, second, ..] = by_count;
    let not_first = codes.len() - counts[usize::from(first)];
    let not_either = not_first - counts[usize::from(second)];
    // A listed sample takes about ten bits, and a reader has room for a list of one in eight.
    let bits_with_one_bit = codes.len() + 10 * not_either;
    if first != 1 && not_first <= codes.len() / 8 && 10 * not_first <= bits_with_one_bit {
        append_list(codes, |code| code != first, out);
        SPARSE + first
    } else if not_either < codes.len() / 16 {
        let [low, high] = [first.min(second), first.max(second)];
        out.push(4 * low + high - low);
        out.extend(
            codes.chunks(8).map(|eight| {
                eight.iter().rfold(0, |bits, code| bits << 1 | u8::from(*code == high))
            }),
        );
        append_list(codes, |code| code != low && code != high, out);
        ONE_BIT
    } else {
        append_pairs(codes, out);
        TWO_BITS
    }
}

/// Sums of a byte each are what the processor adds up many at a time.
fn count(codes: &[u8], code: u8) -> usize {
    let among =
        |some: &[u8]| some.iter().map(|own| u8::from(*own == code)).fold(0, u8::wrapping_add);
    codes.chunks(3 * GROUP).map(among).map(usize::from).sum()
}

fn append_pairs(codes: &[u8], out: &mut Vec<u8>) {
    out.extend(codes.chunks(4).map(|four| four.iter().rfold(0, |bits, code| bits << 2 | code)));
}

/// Appends the samples that have some codes: their number, each group's first, the length of each group's steps but
/// the last's, all of their codes, and then the steps from one to the next within the groups.
fn append_list(codes: &[u8], is_listed: impl Fn(u8) -> bool, out: &mut Vec<u8>) {
    let has_any =
        |(some, _): &(&[u8], _)| some.iter().fold(false, |any, code| any | is_listed(*code));
    let stretches = codes.chunks(GROUP).zip((0..).step_by(GROUP)).filter(has_any);
    let samples = stretches.flat_map(|(some, first): (_, usize)| first..first + some.len());
    let listed = Vec::from_iter(samples.filter(|sample| is_listed(codes[*sample])));
    append_number(listed.len(), out);
    let (mut lengths, mut steps) = (Vec::new(), Vec::new());
    for group in listed.chunks(GROUP) {
        out.extend(&group[0].to_le_bytes()[..bytes_for(codes.len() as u64)]);
        let before = steps.len();
        group.windows(2).for_each(|pair| append_number(pair[1] - pair[0], &mut steps));
        lengths.push((steps.len() - before).saturating_sub(GROUP - 1) as u8);
    }
    lengths.pop();
    out.extend(lengths);
    append_pairs(&Vec::from_iter(listed.iter().map(|sample| codes[*sample])), out);
    out.extend(steps);
}

fn append_number(number: usize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(&number, std::mem::take(out)).expect("a vector can grow");
}

/// How many bytes it takes to write a number.
pub fn bytes_for(number: u64) -> usize {
    number.max(1).ilog2() as usize / 8 + 1
}
