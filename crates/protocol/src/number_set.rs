//! Sets of numbers that are given out in order, and of which few ever leave. Such a set is a few ranges, however
//! large it is.

/// Defines a set of `$item`s, which `$wrap` makes of a `$number` and `$unwrap` turns into one.
macro_rules! number_set {
    ($(#[$doc:meta])* $name:ident of $item:ty as $number:ty, $stored:literal, $wrap:expr, $unwrap:expr) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
        #[serde(from = $stored)]
        pub struct $name(Vec<Range<$number>>);

        impl $name {
            /// How many there are.
            pub fn len(&self) -> usize {
                self.0.iter().map(|range| (range.end - range.start) as usize).sum()
            }

            /// Whether there are none.
            pub fn is_empty(&self) -> bool {
                self.0.is_empty()
            }

            /// Whether this is one of them.
            pub fn contains(&self, item: $item) -> bool {
                let number = $unwrap(item);
                self.first_ending_after(number).is_some_and(|range| range.start <= number)
            }

            /// Whether the two sets have any in common.
            pub fn intersects(&self, other: &$name) -> bool {
                let overlaps = |ours: &Range<$number>| {
                    other.first_ending_after(ours.start).is_some_and(|theirs| theirs.start < ours.end)
                };
                self.0.iter().any(overlaps)
            }

            /// All of them, in ascending order.
            pub fn iter(&self) -> impl Iterator<Item = $item> {
                self.0.iter().cloned().flatten().map($wrap)
            }

            /// Those that are in either set.
            pub fn union(&self, other: &$name) -> $name {
                [&self.0[..], &other.0].concat().into()
            }

            /// Those that are in both sets.
            pub fn intersection(&self, other: &$name) -> $name {
                self.difference(&self.difference(other))
            }

            /// Those that the other set lacks.
            pub fn difference(&self, other: &$name) -> $name {
                let mut left = Vec::new();
                for &Range { mut start, end } in &self.0 {
                    let gaps = &other.0[other.0.partition_point(|gap| gap.end <= start)..];
                    for gap in gaps.iter().take_while(|gap| gap.start < end) {
                        left.push(start..gap.start);
                        start = gap.end;
                    }
                    left.push(start..end);
                }
                left.into()
            }

            fn first_ending_after(&self, number: $number) -> Option<&Range<$number>> {
                self.0.get(self.0.partition_point(|range| range.end <= number))
            }
        }

        impl From<Vec<Range<$number>>> for $name {
            fn from(mut ranges: Vec<Range<$number>>) -> $name {
                ranges.retain(|range| !range.is_empty());
                ranges.sort_by_key(|range| range.start);
                ranges.dedup_by(|next, earlier| {
                    let touches = next.start <= earlier.end;
                    if touches {
                        earlier.end = earlier.end.max(next.end);
                    }
                    touches
                });
                ranges.shrink_to_fit();
                $name(ranges)
            }
        }

        impl From<Range<$number>> for $name {
            fn from(range: Range<$number>) -> $name {
                Vec::from([range]).into()
            }
        }

        impl FromIterator<$item> for $name {
            fn from_iter<I: IntoIterator<Item = $item>>(items: I) -> $name {
                let numbers = items.into_iter().map($unwrap);
                Vec::from_iter(numbers.map(|number| number..number + 1)).into()
            }
        }
    };
}

pub(crate) use number_set;
