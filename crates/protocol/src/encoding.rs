//! How messages, log entries and snapshots become bytes, and how those bytes may change.
//!
//! A value is encoded with postcard, which writes fields in order and without names. What lets the
//! format evolve is that every value is written *at a version*, as in Kafka's protocol. The two
//! ends of a connection agree on the newest version that both speak, and stored bytes begin with
//! theirs. A field or variant that is newer than some supported version says so:
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use sluice_protocol::encoding::{decode, encode, since};
//!
//! #[derive(Debug, PartialEq, Serialize, Deserialize)]
//! struct Report {
//!     bytes: u64,
//!     #[serde(with = "since::OptionalField::<4>")]
//!     retries: u32,
//! }
//!
//! let report = Report { bytes: 9, retries: 2 };
//! assert_eq!(encode(4, &report)?, [9, 2]);
//! assert_eq!(encode(3, &report)?, [9]);
//! assert_eq!(decode::<Report>(3, &[9])?, Report { bytes: 9, retries: 0 });
//! # std::io::Result::Ok(())
//! ```
//!
//! So no node is ever sent something that it does not understand, and none has to guess whether it
//! may ignore it.
//!
//! The Raft log stays in its version until every scheduler speaks a newer one. Until then any of them can go back to
//! the old release. The data port and the formats on disk have versions of their own, which are not negotiated: a
//! release that changes one must go on reading the old one.
//!
//! # Changing a message
//!
//! `golden/` pins the bytes of every variant that is sent or stored. While the newest version is unreleased, change
//! the type and run `make golden`. A stored type must still read version 8: `sluice-migrations` says how.
//!
//! After a release, raise the newest of [`Versions::SUPPORTED`], and give what is new a marker from [`since`]. A
//! value that cannot be encoded ends the connection, or the leader's term, so check the version first and refuse the
//! request. To rename a field or a variant, keep its old name with `#[serde(rename)]`. To remove one or change its
//! type, add its successor, and wait until the oldest version has passed it. Never move what a
//! [borrower](crate::Borrow) uses.

use crate::weighed::Weighed;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::fmt;
use std::io::{self, ErrorKind};

/// A version of the encoding. Version 2 and earlier had no negotiation, and are not supported.
pub type Version = u8;

/// The versions that one build speaks and writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The oldest.
    pub oldest: Version,
    /// The newest.
    pub newest: Version,
}

impl Versions {
    /// Those that this build speaks, on every connection.
    pub const SUPPORTED: Versions = Versions { oldest: 9, newest: 9 };

    /// The oldest version in which stored bytes can still be read, by a migration.
    pub const OLDEST_STORED: Version = 3;

    /// The newest version that both sides speak. The error says which side to upgrade.
    pub fn negotiate(self, theirs: Versions) -> io::Result<Version> {
        let common = self.newest.min(theirs.newest);
        if common >= self.oldest.max(theirs.oldest) {
            return Ok(common);
        }
        let older = if theirs.newest < self.newest { "the other end" } else { "this program" };
        Err(unsupported(format!(
            "the other end speaks protocol {theirs} and this program {self}; upgrade {older}"
        )))
    }

    /// Decodes what [`encode_versioned`] wrote, and also returns its version. If that is no longer
    /// spoken, `migrate` reads the bytes.
    pub fn decode_stored<T: DeserializeOwned>(
        self,
        bytes: &[u8],
        migrate: impl FnOnce(Version, &[u8]) -> io::Result<T>,
    ) -> io::Result<(Version, T)> {
        let (version, body) = self.split_stored(bytes)?;
        let is_live = version >= self.oldest;
        Ok((version, if is_live { decode(version, body) } else { migrate(version, body) }?))
    }

    /// The version of what [`encode_versioned`] wrote, if it can be read, and the bytes after it.
    pub fn split_stored(self, bytes: &[u8]) -> io::Result<(Version, &[u8])> {
        let (&version, body) = bytes.split_first().ok_or_else(|| malformed("it is empty"))?;
        let readable = Versions { oldest: Versions::OLDEST_STORED, ..self };
        if !(readable.oldest..=readable.newest).contains(&version) {
            let age = if version > self.newest { "a newer" } else { "an older" };
            return Err(unsupported(format!(
                "it was written in version {version}, and this program reads {readable}; \
                 run {age} release of Sluice"
            )));
        }
        Ok((version, body))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Versions { oldest, newest } if oldest == newest => write!(f, "version {newest}"),
            Versions { oldest, newest } => write!(f, "versions {oldest} to {newest}"),
        }
    }
}

thread_local! {
    /// The version that is being written or read. Serde has no way to pass it down to a field.
    /// Other formats, such as the JSON of the HTTP API, see every field.
    static VERSION: Cell<Version> = const { Cell::new(Version::MAX) };
    /// The version that the last refused value needed. Postcard discards the text of an error.
    static NEEDED: Cell<Option<Version>> = const { Cell::new(None) };
}

/// The version that this thread is writing or reading.
pub fn version_in_use() -> Version {
    VERSION.get()
}

/// Runs a serializer or deserializer for which [`since`] is to assume `version`.
pub fn at_version<T>(version: Version, work: impl FnOnce() -> T) -> T {
    struct Restore(Version);
    impl Drop for Restore {
        fn drop(&mut self) {
            VERSION.set(self.0);
        }
    }
    let _restore = Restore(VERSION.replace(version));
    work()
}

/// Appends `value` to `out`. It fails if the value says something that `version` cannot express.
pub fn encode_into(version: Version, value: &impl Serialize, out: &mut Vec<u8>) -> io::Result<()> {
    NEEDED.set(None);
    at_version(version, || postcard::to_io(value, out)).map(drop).map_err(|error| {
        match NEEDED.take() {
            Some(needed) => unsupported(format!(
                "this needs protocol version {needed}, but version {version} is in use; \
                 finish upgrading the cluster"
            )),
            None => io::Error::new(ErrorKind::InvalidInput, error),
        }
    })
}

/// Like [`encode_into`], with a buffer of its own.
pub fn encode(version: Version, value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    encode_into(version, value, &mut bytes).map(|()| bytes)
}

/// Encodes a value that is to be stored: the first byte is the version.
pub fn encode_versioned(version: Version, value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![version];
    encode_into(version, value, &mut bytes).map(|()| bytes)
}

/// Decodes `bytes`, all of which must be one value.
pub fn decode<T: DeserializeOwned>(version: Version, bytes: &[u8]) -> io::Result<T> {
    match at_version(version, || postcard::take_from_bytes(bytes)) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(malformed(format_args!("{} stray bytes follow it", rest.len()))),
        Err(error) => Err(malformed(error)),
    }
}

/// Like [`decode`], for bytes from someone who is not trusted. It gives up once their lists and maps
/// take more than `max_bytes` of memory. Texts are not counted, since they take no more than they did.
/// Also returns how much the lists took, whether or not it gave up.
pub fn decode_within<T: DeserializeOwned>(
    version: Version,
    bytes: &[u8],
    max_bytes: usize,
) -> (io::Result<T>, usize) {
    let (mut from, left) =
        (postcard::Deserializer::from_bytes(bytes), Cell::new(max_bytes as isize));
    let value = at_version(version, || T::deserialize(Weighed::new(&mut from, &left)));
    let value = match value.and_then(|value| Ok((value, from.finalize()?))) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(malformed(format_args!("{} stray bytes follow it", rest.len()))),
        Err(_) if left.get() < 0 => {
            let head = postcard::from_bytes(bytes).ok();
            Err(io::Error::new(ErrorKind::InvalidData, TooHeavy { max_bytes, head }))
        }
        Err(error) => Err(malformed(error)),
    };
    (value, max_bytes - left.get().max(0) as usize)
}

/// The cause of the error with which [`decode_within`] gives up.
#[derive(Debug)]
pub struct TooHeavy {
    max_bytes: usize,
    /// The first two numbers of the message: if it is an enum, its variant and that one's first field.
    head: Option<(u32, u64)>,
}

impl TooHeavy {
    /// The first field of the message, if it was of the same variant as `like`.
    pub(crate) fn number_if_like(&self, like: &impl Serialize) -> Option<u64> {
        let like = encode(Versions::SUPPORTED.newest, like).ok()?;
        let (variant, number) = self.head?;
        (postcard::from_bytes::<u32>(&like).ok()? == variant).then_some(number)
    }
}

impl fmt::Display for TooHeavy {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "the lists in a message would take over {} bytes of memory", self.max_bytes)
    }
}

impl std::error::Error for TooHeavy {}

fn malformed(why: impl fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("a message is garbled: {why}"))
}

fn unsupported(why: String) -> io::Error {
    io::Error::new(ErrorKind::Unsupported, why)
}

/// Markers for what was added or removed in version `V`, to be named in `#[serde(with = "...")]`.
#[allow(missing_docs, reason = "the methods are those that serde's `with` asks for")]
pub mod since {
    use super::{NEEDED, VERSION, Version};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    /// The text of the error for a value that is too new for the version in use.
    pub const TOO_NEW: &str = "this is newer than the version in use";

    /// A field that an older node can do without, such as a figure in a report. An older version
    /// leaves it out, and reads it as its default.
    pub struct OptionalField<const V: Version>;

    impl<const V: Version> OptionalField<V> {
        pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
            // In postcard a unit has no bytes.
            if VERSION.get() >= V { value.serialize(to) } else { to.serialize_unit() }
        }

        pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
            from: D,
        ) -> Result<T, D::Error> {
            if VERSION.get() >= V { T::deserialize(from) } else { Ok(T::default()) }
        }
    }

    /// A field that must not be lost, such as one that changes a job's result. An older version
    /// can only carry its default, and refuses to encode any other value.
    pub struct Field<const V: Version>;

    impl<const V: Version> Field<V> {
        pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
            value: &T,
            to: S,
        ) -> Result<S::Ok, S::Error> {
            if *value == T::default() {
                OptionalField::<V>::serialize(value, to)
            } else {
                Variant::<V>::serialize(value, to)
            }
        }

        pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
            from: D,
        ) -> Result<T, D::Error> {
            OptionalField::<V>::deserialize(from)
        }
    }

    /// A variant, which must come last in its enum and hold one value. An older version refuses to
    /// encode or decode it.
    pub struct Variant<const V: Version>;

    impl<const V: Version> Variant<V> {
        pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
            if VERSION.get() >= V {
                return value.serialize(to);
            }
            NEEDED.set(Some(V));
            Err(ser::Error::custom(TOO_NEW))
        }

        pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
            from: D,
        ) -> Result<T, D::Error> {
            if VERSION.get() >= V { T::deserialize(from) } else { Err(de::Error::custom(TOO_NEW)) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::Deserialize;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Order {
        Copy {
            #[serde(with = "since::Field::<4>")]
            extra_replicas: u32,
            blob: u64,
        },
        #[serde(with = "since::Variant::<4>")]
        Verify(u64),
    }

    #[test]
    fn what_an_older_version_cannot_express_is_refused_rather_than_lost() {
        let plain = Order::Copy { extra_replicas: 0, blob: 7 };
        assert_eq!(encode(3, &plain).unwrap(), [0, 7]);
        assert_eq!(decode::<Order>(3, &[0, 7]).unwrap(), plain);
        for order in [Order::Copy { extra_replicas: 1, blob: 7 }, Order::Verify(7)] {
            let refusal = encode(3, &order).unwrap_err().to_string();
            assert!(refusal.contains("needs protocol version 4"), "{refusal}");
            let bytes = encode(4, &order).unwrap();
            assert_eq!(decode::<Order>(4, &bytes).unwrap(), order);
            assert!(decode::<Order>(3, &bytes).is_err());
        }
    }

    #[test]
    fn stored_bytes_of_another_version_are_refused_with_advice() {
        let ours = Versions { oldest: 7, newest: 7 };
        let stored = |version| encode_versioned(version, &7u64).unwrap();
        let read = |version| ours.decode_stored(&stored(version), |_, _| Ok(0u64));
        assert_eq!([5, 6, 7].map(|version| read(version).unwrap()), [(5, 0), (6, 0), (7, 7)]);
        assert!(read(8).unwrap_err().to_string().contains("run a newer release"));
        assert!(read(2).unwrap_err().to_string().contains("run an older release"));
    }
}
