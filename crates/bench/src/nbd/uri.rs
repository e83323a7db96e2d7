//! NBD URIs, as the NBD project's `doc/uri.md` defines them.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use percent_encoding::percent_decode_str;
use pipevol_frontend::nbd::wire::{DEFAULT_PORT, MAX_STRING_BYTES};
use url::Url;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Endpoint {
    /// `HOST:PORT`.
    Tcp(String),
    Unix(PathBuf),
}

/// Returns the endpoint and the export name.
pub(super) fn parse_uri(text: &str) -> Option<(Endpoint, String)> {
    let uri = Url::parse(text).ok()?;
    let endpoint = match uri.scheme() {
        // `nbd:///db?socket=PATH` lacks `+unix`, and must not select a server on the default port.
        "nbd" if uri.query().is_none() => {
            let host = uri.host_str().unwrap_or("localhost");
            Endpoint::Tcp(format!("{host}:{}", uri.port().unwrap_or(DEFAULT_PORT)))
        }
        "nbd+unix" => {
            // Form decoding would turn a `+` in the path into a space.
            let path = uri.query()?.split('&').find_map(|pair| pair.strip_prefix("socket="))?;
            Endpoint::Unix(OsString::from_vec(percent_decode_str(path).collect()).into())
        }
        _ => return None,
    };
    let name = percent_decode_str(uri.path().strip_prefix('/').unwrap_or_default());
    let name = name.decode_utf8().ok()?.into_owned();
    let is_valid_name = name.len() <= MAX_STRING_BYTES && !name.contains('\0');
    (uri.has_authority() && is_valid_name).then_some((endpoint, name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_tcp_and_unix_uris() {
        for (text, endpoint, name) in [
            ("nbd://localhost", Endpoint::Tcp("localhost:10809".into()), ""),
            ("nbd://[::1]:99/a%20b", Endpoint::Tcp("[::1]:99".into()), "a b"),
            ("nbd+unix:///db?socket=/a+b%26c", Endpoint::Unix("/a+b&c".into()), "db"),
        ] {
            assert_eq!(parse_uri(text), Some((endpoint, name.into())));
        }
        for text in
            ["", "db", "nbd:db", "http://localhost/db", "nbd+unix:///db", "nbd:///db?socket=/a"]
        {
            assert_eq!(parse_uri(text), None, "{text}");
        }
    }

    #[test]
    fn fuzzed_uri_is_refused_or_has_a_valid_export_name() {
        pipevol_fuzz::run_cases(3000, "Tcp Unix", |case| {
            for text in ["nbd://[::1]:99/a%20b", "nbd+unix:///db?socket=/a%26c"] {
                let mut bytes = text.into();
                case.mutate_bytes(&mut bytes);
                if let Some((endpoint, name)) = parse_uri(&String::from_utf8_lossy(&bytes)) {
                    assert!(!name.contains('\0'), "{name:?} is not a valid NBD string");
                    case.record_outcome(endpoint);
                }
            }
        });
    }
}
