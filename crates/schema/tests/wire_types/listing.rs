//! Lists the serialized types and the requests that Rust source declares.
//!
//! Most of them are private to their crates, so this reads the source instead of tracing the types.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::visit::{self, Visit};
use syn::{Attribute, Fields, Item};

/// The types of every crate may use its aliases.
const SHARED_CRATE: &str = "protocol";
const INDENTATION: &str = "    ";

/// The members of each declaration, by its heading.
#[derive(Default, PartialEq)]
pub struct Listing(pub BTreeMap<String, Vec<String>>);

impl Listing {
    pub fn parse_text(text: &str) -> Self {
        let blocks = text.split_terminator("\n\n").filter_map(|block| {
            let mut lines = block.lines().map(|line| line.trim_start().to_owned());
            Some((lines.next()?, lines.collect()))
        });
        Self(blocks.collect())
    }

    pub fn format_text(&self) -> String {
        let mut text = String::new();
        for (heading, members) in &self.0 {
            writeln!(text, "{heading}").unwrap();
            (members.iter()).for_each(|member| writeln!(text, "{INDENTATION}{member}").unwrap());
            text.push('\n');
        }
        text
    }
}

#[derive(Default)]
pub struct ListingBuilder {
    crate_name: String,
    listing: Listing,
    aliases: Vec<Alias>,
    /// The words in the types and requests of each crate.
    used_words: BTreeMap<String, BTreeSet<String>>,
}

/// A type alias or a constant.
struct Alias {
    keyword: &'static str,
    crate_name: String,
    name: String,
    value: String,
}

/// Omits attributes, such as comments, and does not depend on the layout of the source.
fn format_tokens(tokens: impl ToTokens) -> String {
    let is_word = |character: char| character.is_alphanumeric() || character == '_';
    let (mut text, mut tokens) = (String::new(), tokens.into_token_stream().into_iter());
    while let Some(token) = tokens.next() {
        let piece = match token {
            TokenTree::Punct(punct) if punct.as_char() == '#' => {
                let attribute = tokens.next().map(format_tokens).unwrap_or_default();
                if !attribute.starts_with("[serde") {
                    continue;
                }
                format!("#{attribute} ")
            }
            TokenTree::Punct(punct) if ",;".contains(punct.as_char()) => format!("{punct} "),
            TokenTree::Group(group) => {
                let content = format_tokens(group.stream());
                let content = content.trim_end_matches(',');
                match group.delimiter() {
                    Delimiter::Parenthesis => format!("({content})"),
                    Delimiter::Bracket => format!("[{content}]"),
                    Delimiter::Brace | Delimiter::None => format!("{{{content}}}"),
                }
            }
            token => token.to_string(),
        };
        if text.ends_with(is_word) && piece.starts_with(is_word) {
            text.push(' ');
        }
        text += &piece;
    }
    text.trim_end().replace(", >", ">")
}

/// Returns the attributes of serde, each after a space.
fn format_attributes(attributes: &[Attribute]) -> String {
    let texts = attributes.iter().map(format_tokens);
    (texts.filter(|text| !text.is_empty())).fold(String::new(), |all, text| all + " " + &text)
}

fn has_attribute(attributes: &[Attribute], name: &str, argument: &str) -> bool {
    attributes.iter().any(|attribute| {
        attribute.path().is_ident(name)
            && list_words(&format_tokens(&attribute.meta)).any(|word| word == argument)
    })
}

fn list_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
}

fn list_fields(fields: &Fields) -> Vec<String> {
    Vec::from_iter(fields.iter().enumerate().map(|(index, field)| {
        let name = (field.ident.as_ref()).map_or(index.to_string(), ToString::to_string);
        let (field_type, attributes) = (format_tokens(&field.ty), format_attributes(&field.attrs));
        format!("{name}: {field_type}{attributes}")
    }))
}

impl ListingBuilder {
    pub fn add_source(&mut self, crate_name: &str, source: &str) {
        crate_name.clone_into(&mut self.crate_name);
        self.visit_file(&syn::parse_file(source).expect("valid Rust"));
    }

    /// Two private types of one crate may have the same name.
    pub fn add_declaration(&mut self, mut heading: String, members: Vec<String>) {
        while self.listing.0.contains_key(&heading) {
            heading.push('\'');
        }
        if !heading.starts_with("impl ") {
            let words = members.iter().flat_map(|member| list_words(member));
            (self.used_words.entry(self.crate_name.clone()).or_default())
                .extend(words.map(String::from));
        }
        self.listing.0.insert(heading, members);
    }

    /// Adds the aliases and constants that the types refer to.
    pub fn finish_listing(mut self) -> Listing {
        loop {
            let is_used = |alias: &mut Alias| {
                self.used_words.iter().any(|(crate_name, words)| {
                    [crate_name, SHARED_CRATE].contains(&alias.crate_name.as_str())
                        && words.contains(&alias.name)
                })
            };
            let used_aliases = Vec::from_iter(self.aliases.extract_if(.., is_used));
            if used_aliases.is_empty() {
                return self.listing;
            }
            for alias in used_aliases {
                let heading = format!("{} {}::{}", alias.keyword, alias.crate_name, alias.name);
                self.crate_name = alias.crate_name;
                self.add_declaration(heading, vec![alias.value]);
            }
        }
    }

    fn add_type(
        &mut self,
        keyword: &str,
        name: &syn::Ident,
        attributes: &[Attribute],
        members: Vec<String>,
    ) {
        if (["Serialize", "Deserialize"].iter())
            .any(|name| has_attribute(attributes, "derive", name))
        {
            let attributes = format_attributes(attributes);
            let heading = format!("{keyword} {}::{name}{attributes}", self.crate_name);
            self.add_declaration(heading, members);
        }
    }

    fn add_alias(&mut self, keyword: &'static str, name: &syn::Ident, value: impl ToTokens) {
        self.aliases.push(Alias {
            keyword,
            crate_name: self.crate_name.clone(),
            name: name.to_string(),
            value: format_tokens(value),
        });
    }

    /// Adds each row of `define_requests!` and of similar macros, without the closure that finds its shard.
    fn add_rows(&mut self, macro_name: &str, tokens: TokenStream) {
        let tokens = Vec::from_iter(tokens);
        let is_end = |token: &_| matches!(token, TokenTree::Punct(punct) if punct.as_char() == ';');
        for row in tokens.split(is_end).filter(|row| !row.is_empty()) {
            let text = format_tokens(TokenStream::from_iter(row.iter().cloned()));
            let text = text.split(", |").next().unwrap_or_default();
            match text.split_once(':') {
                Some((method, request)) if method.parse::<u16>().is_ok() => {
                    let member = format!("{macro_name} {}", request.replace("=>", " => "));
                    self.add_declaration(format!("method {method}"), vec![member]);
                }
                _ => self.add_declaration(format!("{macro_name} {text}"), Vec::new()),
            }
        }
    }
}

impl Visit<'_> for ListingBuilder {
    fn visit_item(&mut self, item: &Item) {
        match item {
            Item::Mod(module) if has_attribute(&module.attrs, "cfg", "test") => return,
            Item::Struct(item) => {
                self.add_type(
                    "struct",
                    &item.ident,
                    &item.attrs,
                    list_fields(&item.fields),
                );
            }
            Item::Enum(item) => {
                let variants = item.variants.iter().map(|variant| {
                    let (name, attributes) = (&variant.ident, format_attributes(&variant.attrs));
                    match list_fields(&variant.fields).join(", ") {
                        fields if fields.is_empty() => format!("{name}{attributes}"),
                        fields => format!("{name}({fields}){attributes}"),
                    }
                });
                self.add_type("enum", &item.ident, &item.attrs, variants.collect());
            }
            Item::Type(item) => self.add_alias("type", &item.ident, &item.ty),
            Item::Const(item) => self.add_alias("const", &item.ident, &item.expr),
            Item::Impl(item) => {
                let last_segment =
                    (item.trait_.as_ref()).and_then(|(_, path, _)| path.segments.last());
                if let Some(name) = last_segment.map(|segment| segment.ident.to_string())
                    && ["Serialize", "Deserialize", "Request"].contains(&name.as_str())
                {
                    let heading = format!("impl {name} for {}", format_tokens(&item.self_ty));
                    self.add_declaration(heading, item.items.iter().map(format_tokens).collect());
                }
            }
            Item::Macro(item) => {
                let name = (item.mac.path.segments.last()).map(|segment| segment.ident.to_string());
                let tokens = item.mac.tokens.clone();
                match (&item.ident, name) {
                    (Some(name), _) if tokens.to_string().contains("Serialize") => {
                        self.add_declaration(
                            format!("impl by {name}!"),
                            vec![format_tokens(tokens)],
                        );
                    }
                    (None, Some(name)) if name.starts_with("define_") => {
                        self.add_rows(&name, tokens)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        visit::visit_item(self, item);
    }
}
