//! A map that is cheap to decode, since every process of a job decodes all of its sample sheet.

use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::collections::BTreeMap;

/// Its encoding is that of a [`BTreeMap`], each of which would take half a kilobyte for a single entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SortedMap<K, V>(Vec<(K, V)>);

impl<K, V> SortedMap<K, V> {
    /// The same keys as a map has, with what `convert` makes of its values.
    pub fn of<U>(map: BTreeMap<K, U>, convert: impl Fn(U) -> V) -> SortedMap<K, V> {
        SortedMap(map.into_iter().map(|(key, value)| (key, convert(value))).collect())
    }

    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        let place = self.0.binary_search_by(|(other, _)| other.borrow().cmp(key)).ok()?;
        Some(&self.0[place].1)
    }

    pub fn contains_key<Q: Ord + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.get(key).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }
}

#[test]
fn it_is_encoded_as_a_map() {
    let map = BTreeMap::from([("b".to_owned(), 2u32), ("a".into(), 1), (String::new(), 300)]);
    let encoded = postcard::to_stdvec(&map).unwrap();
    let decoded: SortedMap<String, u32> = postcard::from_bytes(&encoded).unwrap();
    assert!(decoded.iter().eq(&map));
    assert_eq!((decoded.get("b"), decoded.get("c")), (Some(&2), None));
    assert_eq!(postcard::to_stdvec(&SortedMap::of(map, |value| value)).unwrap(), encoded);
}
