//! A value that describes itself, by which an old type becomes a live one.
//!
//! Any old value can be turned into a [`Value`], edited by the names of its fields, and read as a live type. Reading
//! is strict. It fails if the live type has a field of version 8 that the value lacks, even one with a default, and also
//! if the value has a field that the live type lacks. So nothing is made up or dropped unless the conversion says so.

mod read;
mod write;

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::{fmt, io};

/// The name of a type, a field or a variant, as serde has it.
pub type Name = &'static str;

pub type Result<T> = std::result::Result<T, Mismatch>;

/// Where and how an old value does not fit a live type. It is a bug in the conversion.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Mismatch(String);

/// A struct with one unnamed field, a `Box` and an `Arc` all stand for what they hold.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// What a missing field is read from. Only one that is newer than the version in use does without a value.
    Absent,
    Unit,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    Wide(u128),
    Float(f64),
    Text(String),
    /// A list or an array of bytes, which would take many times the room as a [`Value::List`].
    Bytes(Vec<u8>),
    Option(Option<Box<Value>>),
    /// Also a set or a tuple.
    List(Vec<Value>),
    Map(Vec<(Value, Value)>),
    /// The fields of a variant are a struct that has the variant's name.
    Struct(Name, Vec<(Name, Value)>),
    /// The enum's name, the variant's, and what it holds.
    Variant(Name, Name, Box<Value>),
    /// A finished piece, in the encoding of its live type.
    Packed(Vec<u8>),
}

impl Value {
    pub fn of(value: &impl Serialize) -> Result<Value> {
        Value::without(value, &[])
    }

    /// Leaves out some fields, each named by its struct and itself, so that they can be converted piece by piece.
    pub fn without(value: &impl Serialize, fields: &[(Name, Name)]) -> Result<Value> {
        value.serialize(write::Writer { left_out: fields })
    }

    pub fn read<T: DeserializeOwned>(&self) -> Result<T> {
        read::feed(std::marker::PhantomData, self)
    }

    /// Finishes a piece, which must stand where the live type has a `T`. It then takes little memory.
    pub fn pack<T: DeserializeOwned + Serialize>(&self) -> Result<Value> {
        postcard::to_stdvec(&self.read::<T>()?).map(Value::Packed).map_err(Mismatch::new)
    }

    /// The name of its struct or its enum.
    pub fn type_name(&self) -> Option<Name> {
        match self {
            Value::Struct(name, _) | Value::Variant(name, ..) => Some(name),
            _ => None,
        }
    }

    /// A field, or a field's field as in `"spec.program"`.
    pub fn at(&mut self, path: &str) -> Result<&mut Value> {
        path.split('.').try_fold(self, |value, field| {
            let found = value.fields()?.iter_mut().find(|(name, _)| *name == field);
            found.map(|(_, value)| value).ok_or_else(|| Mismatch::no_field(field))
        })
    }

    /// Adds a field or replaces it. The value may be of a live type, or of any type with the same names.
    pub fn set(&mut self, field: Name, value: &impl Serialize) -> Result<()> {
        self.put(field, Value::of(value)?)
    }

    pub fn put(&mut self, field: Name, value: Value) -> Result<()> {
        let fields = self.fields()?;
        fields.retain(|(name, _)| *name != field);
        fields.push((field, value));
        Ok(())
    }

    pub fn remove(&mut self, field: Name) -> Result<Value> {
        let fields = self.fields()?;
        let place = fields.iter().position(|(name, _)| *name == field);
        Ok(fields.remove(place.ok_or_else(|| Mismatch::no_field(field))?).1)
    }

    /// What lies directly in it: the items of a list, the keys and values of a map, and so on.
    pub fn children(&mut self) -> Box<dyn Iterator<Item = &mut Value> + '_> {
        match self {
            Value::Option(Some(inner)) | Value::Variant(_, _, inner) => {
                Box::new(std::iter::once(&mut **inner))
            }
            Value::List(items) => Box::new(items.iter_mut()),
            Value::Map(pairs) => Box::new(pairs.iter_mut().flat_map(|(key, value)| [key, value])),
            Value::Struct(_, fields) => Box::new(fields.iter_mut().map(|(_, value)| value)),
            _ => Box::new(std::iter::empty()),
        }
    }

    /// Edits every struct and every variant in it, the innermost first. The edit is told the name of its type.
    pub fn edit_all(&mut self, edit: &impl Fn(Name, &mut Value) -> Result<()>) -> Result<()> {
        self.children().try_for_each(|child| child.edit_all(edit))?;
        let Some(name) = self.type_name() else { return Ok(()) };
        edit(name, self).map_err(|mismatch| mismatch.within(name))
    }

    fn fields(&mut self) -> Result<&mut Vec<(Name, Value)>> {
        match self {
            Value::Struct(_, fields) => Ok(fields),
            Value::Variant(_, _, inner) => inner.fields(),
            _ => Err(Mismatch::new("it has no fields")),
        }
    }
}

impl Mismatch {
    pub fn new(why: impl fmt::Display) -> Mismatch {
        Mismatch(why.to_string())
    }

    fn no_field(field: &str) -> Mismatch {
        Mismatch(format!("it has no field `{field}`"))
    }

    fn within(self, name: &str) -> Mismatch {
        Mismatch(format!("{name}: {self}"))
    }
}

impl serde::ser::Error for Mismatch {
    fn custom<T: fmt::Display>(why: T) -> Mismatch {
        Mismatch::new(why)
    }
}

impl serde::de::Error for Mismatch {
    fn custom<T: fmt::Display>(why: T) -> Mismatch {
        Mismatch::new(why)
    }
}

impl From<Mismatch> for io::Error {
    fn from(mismatch: Mismatch) -> io::Error {
        io::Error::other(format!(
            "cannot convert what an earlier release stored ({mismatch}); go back to that release, and \
             please report this bug"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::Deserialize;

    #[derive(Serialize)]
    struct Old {
        hash: [u8; 2],
        gone: u8,
        kind: Option<Kind>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Kind {
        Sized { bytes: Vec<u64> },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Live {
        kind: Option<Kind>,
        #[serde(default)]
        added: Option<u32>,
        hash: [u8; 2],
    }

    #[test]
    fn a_field_is_neither_made_up_nor_dropped_in_silence() {
        let kind = || Some(Kind::Sized { bytes: vec![1, 300] });
        let mut value = Value::of(&Old { hash: [7, 8], gone: 1, kind: kind() }).unwrap();
        assert!(value.read::<Live>().unwrap_err().to_string().contains("`gone`"));
        value.remove("gone").unwrap();
        assert!(value.read::<Live>().unwrap_err().to_string().contains("added: nothing sets"));
        value.set("added", &Some(5)).unwrap();
        let live = Live { kind: kind(), added: Some(5), hash: [7, 8] };
        assert_eq!(value.read::<Live>().unwrap(), live);
        let packed = Value::List(vec![value.pack::<Live>().unwrap()]);
        assert_eq!(packed.read::<Vec<Live>>().unwrap(), [live]);
    }

    #[test]
    fn a_value_of_another_shape_is_refused() {
        assert!(Value::of(&(1, 2, 3)).unwrap().read::<(u32, u32)>().is_err());
        assert!(Value::of(&[1u8; 3]).unwrap().read::<[u8; 2]>().is_err());
        assert!(Value::of(&300).unwrap().read::<u8>().is_err());
        assert!(Value::of(&3).unwrap().read::<Option<u8>>().is_err());
        assert!(Value::of(&(vec![1],)).unwrap().read::<Live>().is_err());
    }
}
