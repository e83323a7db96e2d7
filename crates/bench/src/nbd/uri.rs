//! NBD URIs, as the NBD project's `doc/uri.md` defines them.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use percent_encoding::percent_decode_str;
use pipevol_frontend::nbd::wire::{DEFAULT_PORT, MAX_STRING_BYTES};
use url::Url;

use super::tls::TlsOptions;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Endpoint {
    /// `HOST:PORT`.
    Tcp(String),
    Unix(PathBuf),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct NbdUri {
    pub endpoint: Endpoint,
    pub export_name: String,
    pub tls: Option<TlsOptions>,
}

pub(super) fn parse_uri(text: &str) -> Option<NbdUri> {
    let uri = Url::parse(text).ok()?;
    let host = uri.host_str().unwrap_or("localhost");
    let endpoint = match (uri.scheme(), find_parameter(&uri, "socket")) {
        // `nbd:///db?socket=PATH` lacks `+unix`, and must not select a server on the default port.
        ("nbd", _) if uri.query().is_some() => return None,
        ("nbd" | "nbds", None) => {
            Endpoint::Tcp(format!("{host}:{}", uri.port().unwrap_or(DEFAULT_PORT)))
        }
        ("nbd+unix" | "nbds+unix", Some(path)) => Endpoint::Unix(path.into()),
        _ => return None,
    };
    let requires_tls = uri.scheme().starts_with("nbds");
    let tls = if requires_tls { Some(parse_tls_options(&uri, host)?) } else { None };
    let name = percent_decode_str(uri.path().strip_prefix('/').unwrap_or_default());
    let name = name.decode_utf8().ok()?.into_owned();
    let is_valid_name = name.len() <= MAX_STRING_BYTES && !name.contains('\0');
    (uri.has_authority() && is_valid_name).then_some(NbdUri { endpoint, export_name: name, tls })
}

/// Refuses the parameters that it does not implement, such as `tls-verify-peer` and `tls-psk-file`.
fn parse_tls_options(uri: &Url, host: &str) -> Option<TlsOptions> {
    let is_known = |key: &str| matches!(key, "socket" | "tls-certificates" | "tls-hostname");
    if !uri.query_pairs().all(|(key, _)| is_known(&key)) {
        return None;
    }
    let server_name = match find_parameter(uri, "tls-hostname") {
        Some(name) => name.into_string().ok()?,
        None => host.trim_matches(['[', ']']).into(),
    };
    Some(TlsOptions {
        certificate_directory: find_parameter(uri, "tls-certificates")?.into(),
        server_name: server_name.try_into().ok()?,
    })
}

/// Form decoding would turn a `+` in a path into a space.
fn find_parameter(uri: &Url, key: &str) -> Option<OsString> {
    let value =
        uri.query()?.split('&').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='))?;
    Some(OsString::from_vec(percent_decode_str(value).collect()))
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
            assert_eq!(
                parse_uri(text),
                Some(NbdUri { endpoint, export_name: name.into(), tls: None })
            );
        }
        for text in
            ["", "db", "nbd:db", "http://localhost/db", "nbd+unix:///db", "nbd:///db?socket=/a"]
        {
            assert_eq!(parse_uri(text), None, "{text}");
        }
    }

    #[test]
    fn tls_uri_needs_a_certificate_directory_and_only_known_parameters() {
        for (text, server_name) in [
            ("nbds://[::1]:99/db?tls-certificates=a+b%20c", "::1"),
            ("nbds://127.0.0.1/db?tls-hostname=host-0&tls-certificates=a+b%20c", "host-0"),
            ("nbds+unix:///db?socket=/s&tls-certificates=a+b%20c", "localhost"),
        ] {
            let server_name = server_name.try_into().unwrap();
            let expected = TlsOptions { certificate_directory: "a+b c".into(), server_name };
            assert_eq!(parse_uri(text).unwrap().tls, Some(expected));
        }
        for text in [
            "nbds://localhost/db",
            "nbd://localhost/db?tls-certificates=a",
            "nbds:///db?tls-certificates=a&socket=/s",
            "nbds://localhost/db?tls-certificates=a&tls-verify-peer=false",
        ] {
            assert_eq!(parse_uri(text), None, "{text}");
        }
    }

    #[test]
    fn fuzzed_uri_is_refused_or_has_a_valid_export_name() {
        pipevol_fuzz::run_cases(3000, "Tcp Unix", |case| {
            for text in [
                "nbd://[::1]:99/a%20b",
                "nbd+unix:///db?socket=/a%26c",
                "nbds://[::1]/db?tls-certificates=a&tls-hostname=b",
            ] {
                let mut bytes = text.into();
                case.mutate_bytes(&mut bytes);
                if let Some(NbdUri { endpoint, export_name: name, .. }) =
                    parse_uri(&String::from_utf8_lossy(&bytes))
                {
                    assert!(!name.contains('\0'), "{name:?} is not a valid NBD string");
                    case.record_outcome(endpoint);
                }
            }
        });
    }
}
