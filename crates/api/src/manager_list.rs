//! The managers that a client tries: those of its config, and those that a leader has named.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use reqwest::Url;

use crate::transport::parse_url;

/// A response header with the addresses of the other managers, separated by commas.
pub const STANDBYS_HEADER: &str = "pipevol-standbys";
const MAX_DISCOVERED_MANAGERS: usize = 32;

#[derive(Debug)]
pub(crate) struct ManagerList {
    configured: Vec<Url>,
    /// None of these is configured.
    discovered: BTreeSet<Url>,
    /// The manager that answered last.
    preferred: Option<Url>,
    /// Holds `discovered`, one URL on each line. Without it, no manager is discovered.
    cache_path: Option<PathBuf>,
}

impl ManagerList {
    pub fn new(configured: Vec<Url>) -> Self {
        Self { configured, discovered: BTreeSet::new(), preferred: None, cache_path: None }
    }

    /// The cache is `sibling_path` with the suffix `.managers`. It may be absent or damaged.
    pub fn enable_discovery(&mut self, sibling_path: &Path) {
        let path = sibling_path.with_added_extension("managers");
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        self.discovered = self.select_new_urls(text.lines());
        self.cache_path = Some(path);
    }

    /// In the order in which to try them. A manager can have a configured host name and a
    /// discovered address. With the configured ones first, a leader that hangs is tried only once.
    pub fn list_urls(&self) -> Vec<Url> {
        let others = self.configured.iter().chain(&self.discovered);
        let others = others.filter(|url| Some(*url) != self.preferred.as_ref());
        self.preferred.iter().chain(others).cloned().collect()
    }

    /// Returns the path and the contents of the cache if it must be rewritten.
    pub fn record_answer(
        &mut self,
        leader: Url,
        standbys: Option<&str>,
    ) -> Option<(PathBuf, String)> {
        let leader = self.preferred.insert(leader).clone();
        let path = self.cache_path.as_ref()?;
        let addresses = standbys?.split(',').filter_map(|text| text.parse::<SocketAddr>().ok());
        let urls = addresses.map(|address| format!("{}://{address}", leader.scheme()));
        let discovered = self.select_new_urls([leader.to_string()].into_iter().chain(urls));
        (discovered != self.discovered).then(|| {
            self.discovered = discovered;
            (path.clone(), self.discovered.iter().map(|url| format!("{url}\n")).collect())
        })
    }

    /// A client that is configured for TLS never falls back to plaintext.
    fn select_new_urls(&self, texts: impl Iterator<Item: AsRef<str>>) -> BTreeSet<Url> {
        let is_new = |url: &Url| {
            !self.configured.contains(url)
                && self.configured.iter().any(|configured| configured.scheme() == url.scheme())
        };
        let urls = texts.filter_map(|text| parse_url("managers", text.as_ref()).ok());
        urls.filter(is_new).take(MAX_DISCOVERED_MANAGERS).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discovered_managers_survive_a_restart_until_a_leader_omits_them() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second, third] = ["host-0", "192.0.2.2", "192.0.2.3"]
            .map(|host| Url::parse(&format!("https://{host}:7400")).unwrap());
        let load_list = || {
            let mut list = ManagerList::new(vec![first.clone()]);
            list.enable_discovery(&directory.path().join("client.toml"));
            list
        };
        let standbys = Some("192.0.2.2:7400,invalid,192.0.2.3:7400");
        let (path, text) = load_list().record_answer(first.clone(), standbys).unwrap();
        std::fs::write(path, text + "http://127.0.0.1:1\ndamaged").unwrap();
        let mut list = load_list();
        assert_eq!(list.list_urls(), [first.clone(), second, third.clone()]);
        assert_eq!(list.record_answer(first.clone(), standbys), None);
        assert_eq!(list.record_answer(first.clone(), None), None);
        assert!(list.record_answer(third.clone(), Some("")).is_some());
        assert_eq!(list.list_urls(), [third, first]);
    }
}
