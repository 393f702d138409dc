//! Decoding within a limit on memory.
//!
//! Two bytes of a message can stand for an element of two hundred, so a limit on a message's length
//! does not bound what it takes once decoded. `Weighed` stands between serde and postcard, and adds
//! up the size of every element of every list and map. No type has to ask for that.

use serde::de::{
    self, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use std::cell::Cell;
use std::fmt;

/// Any of serde's decoding traits, and how many bytes are left. That is below zero after a refusal.
pub struct Weighed<'a, T> {
    pub inner: T,
    pub left: &'a Cell<isize>,
    /// Whether its elements lie on the heap, unlike the fields of a struct or a tuple.
    pub is_list: bool,
}

impl<'a, T> Weighed<'a, T> {
    pub fn new(inner: T, left: &'a Cell<isize>) -> Self {
        Weighed { inner, left, is_list: false }
    }

    fn wrap<U>(&self, inner: U) -> Weighed<'a, U> {
        Weighed::new(inner, self.left)
    }

    fn weigh<V, E: de::Error>(&self, element: Option<V>) -> Result<Option<V>, E> {
        if self.is_list && element.is_some() {
            self.left.set(self.left.get() - size_of::<V>().max(1) as isize);
        }
        if self.left.get() < 0 { Err(E::custom("too many elements")) } else { Ok(element) }
    }
}

macro_rules! pass_on {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let is_list = matches!(stringify!($method), "deserialize_seq" | "deserialize_map");
            let visitor = Weighed { is_list, ..self.wrap(visitor) };
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

pub type Names = &'static [&'static str];

impl<'de, T: Deserializer<'de>> Deserializer<'de> for Weighed<'_, T> {
    type Error = T::Error;

    pass_on! {
        deserialize_any() deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_identifier() deserialize_ignored_any() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str) deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names)
        deserialize_enum(name: &'static str, variants: Names)
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! take_as_it_is {
    ($($method:ident($($value:ident: $type:ty)?))*) => {$(
        fn $method<E: de::Error>(self, $($value: $type)?) -> Result<T::Value, E> {
            self.inner.$method($($value)?)
        }
    )*};
}

impl<'de, T: Visitor<'de>> Visitor<'de> for Weighed<'_, T> {
    type Value = T::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    take_as_it_is! {
        visit_bool(it: bool) visit_char(it: char) visit_f32(it: f32) visit_f64(it: f64)
        visit_i8(it: i8) visit_i16(it: i16) visit_i32(it: i32) visit_i64(it: i64) visit_i128(it: i128)
        visit_u8(it: u8) visit_u16(it: u16) visit_u32(it: u32) visit_u64(it: u64) visit_u128(it: u128)
        visit_str(it: &str) visit_borrowed_str(it: &'de str) visit_string(it: String)
        visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8]) visit_byte_buf(it: Vec<u8>)
        visit_none() visit_unit()
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<T::Value, D::Error> {
        self.inner.visit_some(Weighed::new(from, self.left))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<T::Value, D::Error> {
        self.inner.visit_newtype_struct(Weighed::new(from, self.left))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, inner: A) -> Result<T::Value, A::Error> {
        self.inner.visit_seq(Weighed { inner, left: self.left, is_list: self.is_list })
    }

    fn visit_map<A: MapAccess<'de>>(self, inner: A) -> Result<T::Value, A::Error> {
        self.inner.visit_map(Weighed { inner, left: self.left, is_list: self.is_list })
    }

    fn visit_enum<A: EnumAccess<'de>>(self, from: A) -> Result<T::Value, A::Error> {
        self.inner.visit_enum(Weighed::new(from, self.left))
    }
}

impl<'de, T: DeserializeSeed<'de>> DeserializeSeed<'de> for Weighed<'_, T> {
    type Value = T::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<T::Value, D::Error> {
        self.inner.deserialize(Weighed::new(from, self.left))
    }
}

impl<'de, T: SeqAccess<'de>> SeqAccess<'de> for Weighed<'_, T> {
    type Error = T::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, T::Error> {
        let element = self.inner.next_element_seed(self.wrap(seed))?;
        self.weigh(element)
    }
}

impl<'de, T: MapAccess<'de>> MapAccess<'de> for Weighed<'_, T> {
    type Error = T::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, T::Error> {
        let key = self.inner.next_key_seed(self.wrap(seed))?;
        self.weigh(key)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, T::Error> {
        self.left.set(self.left.get() - size_of::<S::Value>() as isize);
        self.inner.next_value_seed(self.wrap(seed))
    }
}

impl<'a, 'de, T: EnumAccess<'de>> EnumAccess<'de> for Weighed<'a, T> {
    type Error = T::Error;
    type Variant = Weighed<'a, T::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), T::Error> {
        let (index, variant) = self.inner.variant_seed(seed)?;
        Ok((index, Weighed::new(variant, self.left)))
    }
}

impl<'de, T: VariantAccess<'de>> VariantAccess<'de> for Weighed<'_, T> {
    type Error = T::Error;

    pass_on! { tuple_variant(length: usize) struct_variant(fields: Names) }

    fn unit_variant(self) -> Result<(), T::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, T::Error> {
        self.inner.newtype_variant_seed(Weighed::new(seed, self.left))
    }
}
