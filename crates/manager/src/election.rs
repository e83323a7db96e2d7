//! Alternates between following the leader and being it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{
    ManagerConfig, MasterKeys, NodeAgent, Registration, TlsCredential, get_unix_time_ms,
};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::ManagerError;
use crate::leader_record::{FencedWriter, Holder, LEADER_KEY, wait_to_retry};
use crate::rules::{Manager, ManagerOptions, Records, Writes};
use crate::schedule_runner::run_schedules;
use crate::store::MetadataStore;
use crate::term::{LEASE_DURATION, Term};

/// A standby takes over when the leader record has not changed for this long. The margin above
/// the lease allows for different clock rates.
const TAKEOVER_DELAY: Duration = LEASE_DURATION.saturating_add(Duration::from_millis(200));
/// The transactions of this interval reach a standby in one response.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);
/// A standby that has not read the store for this long may have missed its replacement.
const MAX_FOLLOW_GAP: Duration = Duration::from_secs(3);
/// A node whose requests to two other managers time out tries this one more often than this.
const NODE_RETRY_INTERVAL: Duration = Duration::from_secs(8);
const RESIGNATION_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Candidate {
    config: ManagerConfig,
    store: Arc<MetadataStore>,
    current_term: watch::Sender<Option<Arc<Term>>>,
    /// Present while this manager leads.
    writer: Option<FencedWriter>,
    registration: Registration,
    credential: TlsCredential,
    /// Sends this manager's heartbeats to the leader at `leader_url`, which may be its own.
    agent: watch::Sender<Option<NodeAgent>>,
    leader_url: Option<String>,
    node_refused_at: watch::Receiver<Option<Instant>>,
}

impl Candidate {
    pub fn new(
        config: ManagerConfig,
        store: Arc<MetadataStore>,
        credential: TlsCredential,
        node_refused_at: watch::Receiver<Option<Instant>>,
    ) -> Self {
        Self {
            registration: Registration {
                master_key_ids: load_master_keys(&config).iter_ids().collect(),
                ..Registration::for_current_process(
                    config.cluster_id,
                    &config.node,
                    &config.data_dir,
                )
            },
            credential,
            config,
            store,
            current_term: watch::Sender::new(None),
            writer: None,
            agent: watch::Sender::new(None),
            leader_url: None,
            node_refused_at,
        }
    }

    pub fn subscribe_term(&self) -> watch::Receiver<Option<Arc<Term>>> {
        self.current_term.subscribe()
    }

    pub fn subscribe_agent(&self) -> watch::Receiver<Option<NodeAgent>> {
        self.agent.subscribe()
    }

    pub async fn run_elections(&mut self) -> Result<Infallible, ManagerError> {
        loop {
            let (records, is_continuous) = self.follow_leader().await?;
            self.run_term(records, is_continuous).await?;
        }
    }

    /// Lets a standby take over without waiting for the lease to end.
    pub async fn resign_leadership(&mut self) {
        if let Some(mut writer) = self.end_term() {
            writer.start_term(Holder::Vacant);
            if !matches!(
                timeout(RESIGNATION_TIMEOUT, writer.commit_writes(Writes::new())).await,
                Ok(Ok(_))
            ) {
                tracing::warn!(
                    "cannot record the resignation; a standby takes over after the lease"
                );
            }
        }
    }

    /// Keeps a copy of the store, and returns it when no leader's lease can be in force. Also returns
    /// whether it has seen the last transaction arrive, and has followed the store since without a gap.
    async fn follow_leader(&mut self) -> Result<(Records, bool), ManagerError> {
        let mut has_warned = false;
        let mut snapshot = loop {
            match self.store.load_snapshot().await {
                Ok(snapshot) => break snapshot,
                Err(error) => wait_to_retry(error, &mut has_warned).await?,
            }
        };
        let (mut changed_at, mut refreshed_at) = (Instant::now(), Instant::now());
        let mut is_continuous = false;
        loop {
            let writer = FencedWriter::new(self.store.clone(), &self.config, &snapshot.records)?;
            // This process has bound its address, so an earlier run of this manager has ended.
            let may_have_lease = self.store.is_shared()
                && *writer.get_holder() != self.get_own_holder()
                && changed_at.elapsed() < TAKEOVER_DELAY;
            match writer.get_holder() {
                Holder::Restore => return Err(ManagerError::UnfinishedRestore),
                Holder::Manager { url, .. } if may_have_lease => self.report_to_leader(url)?,
                _ => return Ok((snapshot.records, is_continuous)),
            }
            sleep(FOLLOW_INTERVAL).await;
            let previous_value = snapshot.records.get(LEADER_KEY).cloned();
            let mut has_warned = false;
            while let Err(error) = self.store.refresh_snapshot(&mut snapshot).await {
                wait_to_retry(error, &mut has_warned).await?;
            }
            let has_changed = snapshot.records.get(LEADER_KEY) != previous_value.as_ref();
            let gap = std::mem::replace(&mut refreshed_at, Instant::now()).elapsed();
            is_continuous = (is_continuous || has_changed)
                && snapshot.is_incremental
                && !has_warned
                && gap < MAX_FOLLOW_GAP;
            // After an outage of the store, the leader gets time to renew its lease.
            if has_warned || has_changed {
                changed_at = Instant::now();
            }
        }
    }

    /// Returns at once if another manager claims the leadership first.
    async fn run_term(
        &mut self,
        mut records: Records,
        is_continuous: bool,
    ) -> Result<(), ManagerError> {
        let mut writer = FencedWriter::new(self.store.clone(), &self.config, &records)?;
        records.remove(LEADER_KEY);
        writer.set_records_checked(is_continuous && writer.are_records_checked());
        let options = ManagerOptions {
            cluster_id: self.config.cluster_id,
            name: self.config.node.name.clone(),
            term: writer.start_term(self.get_own_holder()),
            policy: self.config.policy.clone(),
            unix_time_ms: get_unix_time_ms(),
            record_key: self
                .config
                .credentials
                .authority
                .derive_record_key()
                .map_err(ManagerError::Config)?,
            master_keys: load_master_keys(&self.config),
            are_records_checked: writer.are_records_checked(),
        };
        // Decoding precedes the claim, so that it does not use up the first lease.
        let rules = writer
            .verify_records(&records)
            .and_then(|()| Manager::new(options, &records, Instant::now()))
            .map_err(|error| self.store.create_damage_error(error))?;
        let Some(claimed_at) = writer.commit_current_format(records).await? else {
            tracing::info!("another manager claimed the leadership first");
            return Ok(());
        };
        let term = Arc::new(Term::new(rules, self.store.is_shared().then_some(claimed_at)));
        self.current_term.send_replace(Some(term.clone()));
        let node = &self.config.node;
        let is_wildcard = node.listen.ip().is_unspecified();
        let own_address = if is_wildcard { node.get_advertised_address() } else { node.listen };
        self.report_to_leader(&format!("https://{own_address}"))?;
        tokio::select! {
            result = term.store_writes(self.writer.insert(writer)) => result?,
            () = term.run_timer() => {}
            () = run_schedules(term.clone()) => {}
        }
        tracing::warn!("this manager is no longer the leader");
        self.end_term();
        Ok(())
    }

    fn end_term(&mut self) -> Option<FencedWriter> {
        self.current_term.send_replace(None)?.end_requests();
        self.writer.take()
    }

    fn get_own_holder(&self) -> Holder {
        let node = &self.config.node;
        let url = format!("https://{}", node.get_advertised_address());
        Holder::Manager { name: node.name.clone(), host: node.host.clone(), url }
    }

    fn report_to_leader(&mut self, url: &str) -> Result<(), ManagerError> {
        if self.leader_url.as_deref() != Some(url) {
            let agent = NodeAgent::start_with_registration(
                &[url.into()],
                &self.credential,
                self.registration.clone(),
            );
            self.agent.send_replace(Some(agent.map_err(ManagerError::Config)?));
            self.leader_url = Some(url.into());
        }
        if let Some(agent) = &*self.agent.borrow() {
            let refused_at = *self.node_refused_at.borrow();
            let is_recent = refused_at.is_some_and(|time| time.elapsed() < NODE_RETRY_INTERVAL);
            agent.update_report_lazily(|report| report.receives_node_requests = is_recent);
        }
        Ok(())
    }
}

fn load_master_keys(config: &ManagerConfig) -> MasterKeys {
    MasterKeys::new(&config.credentials.master_keys, rand::random())
}
