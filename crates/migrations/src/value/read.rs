//! Reads a [`Value`] as a live type, which must have exactly its fields.

use super::{Mismatch, Name, Result, Value};
use serde::de::value::{SeqDeserializer, StrDeserializer};
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};

pub fn feed<'de, S: DeserializeSeed<'de>>(seed: S, value: &'de Value) -> Result<S::Value> {
    match value {
        Value::Packed(bytes) => {
            seed.deserialize(&mut postcard::Deserializer::from_bytes(bytes)).map_err(Mismatch::new)
        }
        _ => seed.deserialize(Reader(value)),
    }
}

struct Reader<'de>(&'de Value);

/// The items of a list, the keys and values of a map in turn, or the fields of a struct with their names.
struct Parts<'de>(std::vec::IntoIter<(Option<Name>, &'de Value)>);

impl<'de> Parts<'de> {
    fn unnamed(items: impl Iterator<Item = &'de Value>) -> Parts<'de> {
        Parts(Vec::from_iter(items.map(|item| (None, item))).into_iter())
    }

    fn visit_all<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        let read = visitor.visit_seq(&mut self)?;
        match self.0.len() {
            0 => Ok(read),
            left => Err(Mismatch::new(format_args!("it has {left} items too many"))),
        }
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'de> {
    type Error = Mismatch;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some((name, value)) = self.0.next() else { return Ok(None) };
        feed(seed, value).map(Some).map_err(|mismatch| match name {
            Some(name) => mismatch.within(name),
            None => mismatch,
        })
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.0.len())
    }
}

impl<'de> de::MapAccess<'de> for Parts<'de> {
    type Error = Mismatch;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.next_key_seed(seed)?.ok_or_else(|| Mismatch::new("a key has no value"))
    }
}

impl<'de> Deserializer<'de> for Reader<'de> {
    type Error = Mismatch;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.0 {
            Value::Absent => Err(Mismatch::new("nothing sets this new field")),
            Value::Unit => visitor.visit_unit(),
            Value::Bool(value) => visitor.visit_bool(*value),
            Value::Unsigned(number) => visitor.visit_u64(*number),
            Value::Signed(number) => visitor.visit_i64(*number),
            Value::Wide(number) => visitor.visit_u128(*number),
            Value::Float(number) => visitor.visit_f64(*number),
            Value::Text(text) => visitor.visit_str(text),
            Value::Bytes(bytes) => {
                SeqDeserializer::new(bytes.iter().copied()).deserialize_any(visitor)
            }
            Value::Option(None) => visitor.visit_none(),
            Value::Option(Some(inner)) => visitor.visit_some(Reader(inner)),
            Value::List(items) => Parts::unnamed(items.iter()).visit_all(visitor),
            Value::Map(pairs) => visitor
                .visit_map(Parts::unnamed(pairs.iter().flat_map(|(key, value)| [key, value]))),
            Value::Variant(..) => visitor.visit_enum(self),
            Value::Struct(name, _) => {
                Err(Mismatch::new(format_args!("{name} is no longer a struct")))
            }
            Value::Packed(_) => Err(Mismatch::new("a packed piece must be a field or an item")),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: Name,
        wanted: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        let Value::Struct(_, fields) = self.0 else {
            return Err(Mismatch::new(format_args!("{name} was no struct")));
        };
        let mut in_order = Vec::with_capacity(wanted.len());
        for field in wanted {
            let found = fields.iter().find(|(own, _)| own == field);
            let value = found.map_or(&Value::Absent, |(_, value)| value);
            in_order.push((Some(*field), value));
        }
        if let Some((field, _)) = fields.iter().find(|(own, _)| !wanted.contains(own)) {
            return Err(Mismatch::new(format_args!(
                "nothing removes the old field `{field}` of {name}"
            )));
        }
        Parts(in_order.into_iter()).visit_all(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

impl<'de> de::EnumAccess<'de> for Reader<'de> {
    type Error = Mismatch;
    type Variant = Reader<'de>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Reader<'de>)> {
        let Value::Variant(_, variant, content) = self.0 else {
            return Err(Mismatch::new("it was no enum"));
        };
        Ok((seed.deserialize(StrDeserializer::<Mismatch>::new(variant))?, Reader(content)))
    }
}

impl<'de> de::VariantAccess<'de> for Reader<'de> {
    type Error = Mismatch;

    fn unit_variant(self) -> Result<()> {
        self.0.read()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        feed(seed, self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_struct("a variant", fields, visitor)
    }
}
