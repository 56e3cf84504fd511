//! A deserializer that records what a type requests, and answers with placeholder values.

use std::any::type_name;

use serde::de::value::{Error, StrDeserializer};
use serde::de::{DeserializeSeed, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserializer, de};

use crate::{Definition, Schema, shorten_name};

type Result<T> = std::result::Result<T, Error>;

pub(crate) struct Tracer<'a> {
    schema: &'a mut Schema,
    /// Receives the description of the value's type.
    output: &'a mut String,
}

/// The elements of an array, or the key and the value of a map's only entry.
struct Elements<'a> {
    schema: &'a mut Schema,
    count: usize,
    descriptions: Vec<String>,
}

struct Variant<'a> {
    tracer: Tracer<'a>,
    name: &'static str,
}

fn list_fields(fields: &[&str], descriptions: &[String]) -> Vec<String> {
    let format_field = |(field, description)| format!("{field}: {description}");
    fields.iter().zip(descriptions).map(format_field).collect()
}

impl<'a> Tracer<'a> {
    pub fn new(schema: &'a mut Schema, output: &'a mut String) -> Self {
        Self { schema, output }
    }

    fn create_elements(&mut self, count: usize) -> Elements<'_> {
        Elements {
            schema: self.schema,
            count,
            descriptions: Vec::new(),
        }
    }

    fn trace_array<'de, V: Visitor<'de>>(
        &mut self,
        count: usize,
        visitor: V,
    ) -> Result<(V::Value, Vec<String>)> {
        let mut elements = self.create_elements(count);
        Ok((visitor.visit_seq(&mut elements)?, elements.descriptions))
    }
}

macro_rules! trace_scalars {
    ($($method:ident: $description:literal, $visit:ident($($value:expr)?);)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.output.push_str($description);
            visitor.$visit($($value)?)
        }
    )+};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    trace_scalars! {
        deserialize_bool: "bool", visit_bool(true);
        deserialize_u8: "u8", visit_u8(1);
        deserialize_u16: "u16", visit_u16(1);
        deserialize_u32: "u32", visit_u32(1);
        deserialize_u64: "u64", visit_u64(1);
        deserialize_i32: "i32", visit_i32(1);
        deserialize_i64: "i64", visit_i64(1);
        deserialize_f32: "f32", visit_f32(1.0);
        deserialize_f64: "f64", visit_f64(1.0);
        deserialize_str: "string", visit_borrowed_str("a");
        deserialize_string: "string", visit_borrowed_str("a");
        deserialize_bytes: "bytes", visit_borrowed_bytes(b"a");
        deserialize_byte_buf: "bytes", visit_borrowed_bytes(b"a");
        deserialize_unit: "nil", visit_unit();
    }

    serde::forward_to_deserialize_any! {
        i8 i16 char unit_struct tuple_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        let name = type_name::<V::Value>();
        Err(de::Error::custom(format!(
            "the encoding of {name} is not supported"
        )))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.output.push_str("Option<");
        let value = visitor.visit_some(Tracer::new(self.schema, self.output));
        self.output.push('>');
        value
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value> {
        self.output.push_str(&format!("{name}="));
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        let (value, descriptions) = self.trace_array(1, visitor)?;
        self.output.push_str(&format!("[{}]", descriptions[0]));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(mut self, count: usize, visitor: V) -> Result<V::Value> {
        let (value, descriptions) = self.trace_array(count, visitor)?;
        self.output
            .push_str(&format!("({})", descriptions.join(", ")));
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        let mut elements = self.create_elements(2);
        let value = visitor.visit_map(&mut elements);
        let entry = elements.descriptions.join(" => ");
        self.output.push_str(&format!("{{{entry}}}"));
        value
    }

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let (value, descriptions) = self.trace_array(fields.len(), visitor)?;
        let definition = Definition {
            keyword: "struct",
            members: (list_fields(fields, &descriptions).into_iter().map(Some)).collect(),
            visit_count: 0,
        };
        let name = type_name::<V::Value>();
        self.schema.definitions.insert(name, definition);
        self.output.push_str(&shorten_name(name));
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let name = type_name::<V::Value>();
        let definition = self.schema.definitions.entry(name).or_insert(Definition {
            keyword: "enum",
            members: vec![None; variants.len()],
            visit_count: 0,
        });
        let index = definition.visit_count % variants.len();
        definition.visit_count += 1;
        let mut description = format!("{}: ", variants[index]);
        let value = visitor.visit_enum(Variant {
            tracer: Tracer::new(self.schema, &mut description),
            name: variants[index],
        });
        let member = Some(description.trim_end_matches(": ").to_owned());
        (self.schema.definitions.entry(name))
            .and_modify(|definition| definition.members[index] = member);
        self.output.push_str(&shorten_name(name));
        value
    }
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        if self.descriptions.len() == self.count {
            return Ok(None);
        }
        self.next_value_seed(seed).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        let mut description = String::new();
        let value = seed.deserialize(Tracer::new(self.schema, &mut description));
        self.descriptions.push(description);
        value
    }
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Tracer<'a>)> {
        Ok((
            seed.deserialize(StrDeserializer::new(self.name))?,
            self.tracer,
        ))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(mut self, fields: &[&str], visitor: V) -> Result<V::Value> {
        let (value, descriptions) = self.trace_array(fields.len(), visitor)?;
        self.output.push_str(&format!(
            "({})",
            list_fields(fields, &descriptions).join(", ")
        ));
        Ok(value)
    }
}
