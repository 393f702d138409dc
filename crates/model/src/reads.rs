//! The few people, files and data sets of which histories are made. They are few so that they meet often.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// A sample, by its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "they are only names")]
pub enum Person {
    Ann,
    Bob,
    Cat,
    Dan,
    /// No header has this name.
    Eve,
    /// No history withdraws this one or drops the file, since a data set cannot be empty.
    Zoe,
}

impl Person {
    pub(crate) const WITHDRAWABLE: [Person; 5] =
        [Person::Ann, Person::Bob, Person::Cat, Person::Dan, Person::Eve];
}

/// The bytes of a file, named after the samples in its header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "they are only names")]
pub enum Content {
    Ann,
    Bob,
    Cat,
    AnnAgain,
    BobTwice,
    AnnAndBob,
    BobCatAndDan,
    Zoe,
}

impl Content {
    /// Every one.
    pub const ALL: [Content; 8] = [
        Content::Ann,
        Content::Bob,
        Content::Cat,
        Content::AnnAgain,
        Content::BobTwice,
        Content::AnnAndBob,
        Content::BobCatAndDan,
        Content::Zoe,
    ];

    /// Those that a history adds.
    pub(crate) const ADDABLE: &[Content] = Content::ALL.split_last().expect("there are some").1;

    /// The sample that its header gives to each read group.
    pub fn header(self) -> &'static [Person] {
        match self {
            Content::Ann | Content::AnnAgain => &[Person::Ann],
            Content::Bob => &[Person::Bob],
            Content::Cat => &[Person::Cat],
            Content::BobTwice => &[Person::Bob, Person::Bob],
            Content::AnnAndBob => &[Person::Ann, Person::Bob],
            Content::BobCatAndDan => &[Person::Bob, Person::Cat, Person::Dan],
            Content::Zoe => &[Person::Zoe],
        }
    }

    /// Its read groups in one data set.
    pub fn lanes(self, life: Life) -> impl Iterator<Item = Lane> {
        (0..self.header().len()).map(move |group| Lane { life, content: self, group })
    }
}

/// The name of a data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "they are only names")]
pub enum Dataset {
    Cohort,
    Other,
}

/// One data set from its making to its removal, by the step that made it. A later one may have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Life(pub usize);

/// A job, by the step that submitted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Job(pub usize);

/// The name of a file in a data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName(pub u8);

impl FileName {
    /// That of the file which every data set has.
    pub const FIRST: FileName = FileName(9);
}

/// A file of a data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct File {
    /// Its bytes.
    pub content: Content,
    /// Whether the home keeps them. Otherwise the file is adopted where it lies.
    pub is_upload: bool,
}

/// One read group of one content in one data set.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lane {
    /// The data set.
    pub life: Life,
    /// The content.
    pub content: Content,
    /// Its place in the header.
    pub group: usize,
}

impl Lane {
    /// Whose the header says it is.
    pub fn declared(self) -> Person {
        self.content.header()[self.group]
    }

    /// Whether the two are the same reads, in whichever data sets.
    pub(crate) fn is_copy_of(self, other: Lane) -> bool {
        self.content == other.content && self.group == other.group
    }
}

impl fmt::Debug for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}[{}]@{}", self.content, self.group, self.life.0)
    }
}

/// What something was made of.
pub type Reads = BTreeSet<Lane>;

/// A sample sheet, with a line for each read group of each file that a data set has.
pub type Sheet = BTreeMap<Lane, Person>;
