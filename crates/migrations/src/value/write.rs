//! Turns anything that serde can write into a [`Value`].

use super::{Mismatch, Name, Result, Value};
use serde::ser::{self, Serialize};

#[derive(Clone, Copy)]
pub struct Writer<'a> {
    pub left_out: &'a [(Name, Name)],
}

/// A list, a map or a struct that is being written, perhaps as the content of a variant.
pub struct Parts<'a> {
    writer: Writer<'a>,
    /// The names of the enum and of the variant.
    variant: Option<(Name, Name)>,
    name: Name,
    items: Vec<Value>,
    fields: Vec<(Name, Value)>,
}

impl<'a> Writer<'a> {
    fn begin(self, name: Name, variant: Option<(Name, Name)>) -> Result<Parts<'a>> {
        Ok(Parts { writer: self, variant, name, items: Vec::new(), fields: Vec::new() })
    }
}

impl Parts<'_> {
    fn item<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<()> {
        self.items.push(item.serialize(self.writer)?);
        Ok(())
    }

    fn field<T: Serialize + ?Sized>(&mut self, field: Name, value: &T) -> Result<()> {
        if !self.writer.left_out.contains(&(self.name, field)) {
            self.fields.push((field, value.serialize(self.writer)?));
        }
        Ok(())
    }
}

fn in_variant(variant: Option<(Name, Name)>, value: Value) -> Result<Value> {
    Ok(match variant {
        Some((name, variant)) => Value::Variant(name, variant, Box::new(value)),
        None => value,
    })
}

/// Only the `u8` is told from other numbers, so that the items of a `Vec<u64>` can always be edited.
fn list(items: Vec<Value>, are_bytes: bool) -> Value {
    let byte = |item: &Value| match item {
        Value::Unsigned(number) => u8::try_from(*number).ok(),
        _ => None,
    };
    let bytes = are_bytes.then(|| items.iter().map(byte).collect()).flatten();
    bytes.map_or(Value::List(items), Value::Bytes)
}

macro_rules! scalars {
    ($($method:ident($type:ty) => $variant:ident,)*) => {$(
        fn $method(self, value: $type) -> Result<Value> {
            Ok(Value::$variant(value.into()))
        }
    )*};
}

impl<'a> ser::Serializer for Writer<'a> {
    type Ok = Value;
    type Error = Mismatch;
    type SerializeSeq = Items<'a>;
    type SerializeTuple = Items<'a>;
    type SerializeTupleStruct = Items<'a>;
    type SerializeTupleVariant = Items<'a>;
    type SerializeMap = Parts<'a>;
    type SerializeStruct = Parts<'a>;
    type SerializeStructVariant = Parts<'a>;

    scalars! {
        serialize_bool(bool) => Bool,
        serialize_u8(u8) => Unsigned,
        serialize_u16(u16) => Unsigned,
        serialize_u32(u32) => Unsigned,
        serialize_u64(u64) => Unsigned,
        serialize_u128(u128) => Wide,
        serialize_i8(i8) => Signed,
        serialize_i16(i16) => Signed,
        serialize_i32(i32) => Signed,
        serialize_i64(i64) => Signed,
        serialize_f32(f32) => Float,
        serialize_f64(f64) => Float,
        serialize_char(char) => Text,
        serialize_str(&str) => Text,
        serialize_bytes(&[u8]) => Bytes,
    }

    fn serialize_none(self) -> Result<Value> {
        Ok(Value::Option(None))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Value> {
        Ok(Value::Option(Some(Box::new(value.serialize(self)?))))
    }

    fn serialize_unit(self) -> Result<Value> {
        Ok(Value::Unit)
    }

    fn serialize_unit_struct(self, _: Name) -> Result<Value> {
        Ok(Value::Unit)
    }

    fn serialize_unit_variant(self, name: Name, _: u32, variant: Name) -> Result<Value> {
        in_variant(Some((name, variant)), Value::Unit)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<Value> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result<Value> {
        in_variant(Some((name, variant)), value.serialize(self)?)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Items<'a>> {
        self.begin("", None).map(Items::new)
    }

    fn serialize_tuple(self, _: usize) -> Result<Items<'a>> {
        self.begin("", None).map(Items::new)
    }

    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Items<'a>> {
        self.begin(name, None).map(Items::new)
    }

    fn serialize_tuple_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Items<'a>> {
        self.begin(variant, Some((name, variant))).map(Items::new)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Parts<'a>> {
        self.begin("", None)
    }

    fn serialize_struct(self, name: Name, _: usize) -> Result<Parts<'a>> {
        self.begin(name, None)
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Parts<'a>> {
        self.begin(variant, Some((name, variant)))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// A list or a tuple that is being written.
pub struct Items<'a> {
    parts: Parts<'a>,
    are_bytes: bool,
}

impl<'a> Items<'a> {
    fn new(parts: Parts<'a>) -> Items<'a> {
        Items { parts, are_bytes: true }
    }
}

macro_rules! lists {
    ($($trait:ident::$method:ident,)*) => {$(
        impl ser::$trait for Items<'_> {
            type Ok = Value;
            type Error = Mismatch;

            fn $method<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<()> {
                self.are_bytes &= matches!(std::any::type_name::<T>(), "u8" | "&u8");
                self.parts.item(item)
            }

            fn end(self) -> Result<Value> {
                let Parts { variant, items, .. } = self.parts;
                let are_bytes = self.are_bytes && !items.is_empty();
                in_variant(variant, list(items, are_bytes))
            }
        }
    )*};
}

lists! {
    SerializeSeq::serialize_element,
    SerializeTuple::serialize_element,
    SerializeTupleStruct::serialize_field,
    SerializeTupleVariant::serialize_field,
}

macro_rules! structs {
    ($($trait:ident),*) => {$(
        impl ser::$trait for Parts<'_> {
            type Ok = Value;
            type Error = Mismatch;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, field: Name, value: &T) -> Result<()> {
                self.field(field, value)
            }

            fn end(self) -> Result<Value> {
                in_variant(self.variant, Value::Struct(self.name, self.fields))
            }
        }
    )*};
}

structs!(SerializeStruct, SerializeStructVariant);

impl ser::SerializeMap for Parts<'_> {
    type Ok = Value;
    type Error = Mismatch;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.item(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.item(value)
    }

    fn end(self) -> Result<Value> {
        let mut items = self.items.into_iter();
        Ok(Value::Map(std::iter::from_fn(|| items.next().zip(items.next())).collect()))
    }
}
