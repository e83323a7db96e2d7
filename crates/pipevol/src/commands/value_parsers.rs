//! Parsers of flag values. Those of sizes and durations are in [`pipevol::units`].

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use pipevol::units::parse_duration;
use pipevol_api::Frontend;
use serde::de::DeserializeOwned;

/// Parses a unit variant from its JSON name, which must be one of `names`.
pub fn build_variant_parser<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &'static [&'static str],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub fn build_frontend_parser() -> impl TypedValueParser<Value = Frontend> {
    build_variant_parser(&["nbd", "vhost-user-blk"])
}

pub fn parse_milliseconds(text: &str) -> Result<u64> {
    Ok(parse_duration(text)?.as_micros().div_ceil(1000).try_into()?)
}

pub fn resolve_address(text: &str) -> Result<SocketAddr> {
    let address = text.to_socket_addrs().ok().and_then(|addresses| addresses.min());
    address.context("expected HOST:PORT with a known host, such as 127.0.0.1:10809")
}

/// The manager validates the key and the value.
pub fn parse_label(text: &str) -> Result<(String, String), String> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE, such as tier=gold")?;
    Ok((key.into(), value.into()))
}
