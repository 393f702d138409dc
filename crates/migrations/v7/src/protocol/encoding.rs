//! How messages, log entries and snapshots become bytes, and how those bytes may change.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::fmt;
use std::io::{self, ErrorKind};

pub type Version = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub const OLDEST_LIVE: Version = 6;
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
    static VERSION: Cell<Version> = const { Cell::new(Version::MAX) };
    static NEEDED: Cell<Option<Version>> = const { Cell::new(None) };
}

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

pub fn encode(version: Version, value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    encode_into(version, value, &mut bytes).map(|()| bytes)
}

pub fn decode<T: DeserializeOwned>(version: Version, bytes: &[u8]) -> io::Result<T> {
    match at_version(version, || postcard::take_from_bytes(bytes)) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(malformed(format_args!("{} stray bytes follow it", rest.len()))),
        Err(error) => Err(malformed(error)),
    }
}

fn malformed(why: impl fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("a message is garbled: {why}"))
}

fn unsupported(why: String) -> io::Error {
    io::Error::new(ErrorKind::Unsupported, why)
}

pub mod since {
    use super::{NEEDED, VERSION, Version};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub const TOO_NEW: &str = "this is newer than the version in use";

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

    pub struct Removed<const V: Version>;

    impl<const V: Version> Removed<V> {
        pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
            if VERSION.get() < V { value.serialize(to) } else { to.serialize_unit() }
        }

        pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
            from: D,
        ) -> Result<T, D::Error> {
            if VERSION.get() < V { T::deserialize(from) } else { Ok(T::default()) }
        }
    }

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
