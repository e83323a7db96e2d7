//! Runs accounts against a model of one link: a FIFO with a constant rate, and a propagation delay.

use std::collections::VecDeque;

use pipevol_protocol::Checksum;

use super::*;

const MIB: f64 = 1_048_576.0;
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const LINK: [Resource; 1] = [Resource::Link(ADDRESS)];
const TENANT_WRITE_BYTES: u64 = 4096;

#[derive(Clone, Copy)]
enum Packet {
    Transfer { account_index: usize, bytes: u64 },
    Ping { budget_index: usize },
    TenantWrite,
}

struct Scenario {
    link_mib_per_second: f64,
    round_trip: Duration,
    controller_count: usize,
    accounts_per_controller: usize,
    /// The writes that a tenant keeps in flight.
    tenant_queue_depth: usize,
    /// Otherwise the replica node has protocol 5, and the first controller counts the tenant's bytes.
    has_load_reports: bool,
    /// Added to the round trip for 0.7 s, shortly after the start.
    temporary_delay: Duration,
    /// Each packet also waits for a core, for a random time up to this.
    max_core_wait: Duration,
    /// Each controller node has a tenant whose traffic is negligible.
    has_light_tenants: bool,
}

const GIGABIT_LINK: Scenario = Scenario {
    link_mib_per_second: 117.0,
    round_trip: Duration::from_micros(200),
    controller_count: 1,
    accounts_per_controller: 2,
    tenant_queue_depth: 0,
    has_load_reports: true,
    temporary_delay: Duration::ZERO,
    max_core_wait: Duration::ZERO,
    has_light_tenants: true,
};

struct Link {
    bytes_per_second: f64,
    round_trip: Duration,
    idle_at: Instant,
    max_core_wait: Duration,
    sent_count: u64,
    /// Each with its send time and its completion time.
    packets: VecDeque<(Packet, Instant, Instant)>,
}

impl Link {
    fn send_packet(&mut self, now: Instant, packet: Packet, bytes: u64) {
        self.idle_at =
            self.idle_at.max(now) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.sent_count += 1;
        let fraction = Checksum::compute(&self.sent_count.to_le_bytes()).0 as f64 / u64::MAX as f64;
        let completed_at =
            self.idle_at + self.round_trip + self.max_core_wait.mul_f64(fraction.powi(3));
        // Only such a wait lets other packets pass.
        let is_earlier =
            |(.., time): &(_, _, Instant)| self.max_core_wait.is_zero() || *time <= completed_at;
        self.packets.insert(self.packets.partition_point(is_earlier), (packet, now, completed_at));
    }
}

/// Returns the copies' fraction of the link and the highest queueing delay, in the last 2 of 4 seconds.
fn run_scenario(scenario: &Scenario) -> (f64, Duration) {
    let start = Instant::now();
    let (mut now, measured_from) = (start, start + Duration::from_secs(2));
    let (bytes_per_second, round_trip) = (scenario.link_mib_per_second * MIB, scenario.round_trip);
    let mut link = Link {
        bytes_per_second,
        round_trip,
        idle_at: now,
        max_core_wait: scenario.max_core_wait,
        sent_count: 0,
        packets: VecDeque::new(),
    };
    let budgets = Vec::from_iter((0..scenario.controller_count).map(|_| CopyBudget::default()));
    let mut accounts =
        Vec::from_iter(budgets.iter().flat_map(|budget| {
            (0..scenario.accounts_per_controller).map(|_| budget.open_account())
        }));
    (0..budgets.len())
        .for_each(|budget_index| link.send_packet(now, Packet::Ping { budget_index }, 0));
    for _ in 0..scenario.tenant_queue_depth {
        link.send_packet(now, Packet::TenantWrite, TENANT_WRITE_BYTES);
    }
    let meter = LoadMeter::default();
    let (mut copied_bytes, mut max_delay) = (0, Duration::ZERO);
    while now < start + Duration::from_secs(4) {
        for (account_index, account) in accounts.iter_mut().enumerate() {
            while let share = account.request_share(now, &LINK)
                && share.free_bytes > 0
            {
                let min_bytes = share.min_transfer_bytes.min(share.limit_bytes);
                let bytes = (share.limit_bytes / 4).max(min_bytes).clamp(16 << 10, 256 << 10);
                account.start_transfer(now, &LINK, bytes);
                link.send_packet(now, Packet::Transfer { account_index, bytes }, bytes);
            }
        }
        let is_delayed = (100..800).contains(&(now - start).as_millis());
        link.round_trip = round_trip + scenario.temporary_delay * u32::from(is_delayed);
        let (packet, sent_at, completed_at) = link.packets.pop_front().unwrap();
        now = now.max(completed_at);
        match packet {
            Packet::Transfer { account_index, bytes } => {
                accounts[account_index].finish_transfer(now, &LINK, bytes, Some(now - sent_at));
                let load = meter.record_bytes(now, 0, bytes);
                if scenario.has_load_reports {
                    budgets[account_index / scenario.accounts_per_controller]
                        .record_loads(now, [(LINK[0], load)]);
                }
                copied_bytes += if now >= measured_from { bytes } else { 0 };
            }
            Packet::Ping { budget_index } => {
                budgets[budget_index].record_ping(ADDRESS, now - sent_at, round_trip);
                if scenario.has_light_tenants {
                    budgets[budget_index].record_tenant_request(now);
                }
                if now >= measured_from {
                    max_delay = max_delay.max(now - sent_at - round_trip);
                }
                link.send_packet(now, packet, 0);
            }
            Packet::TenantWrite => {
                meter.record_bytes(now, TENANT_WRITE_BYTES, 0);
                if !scenario.has_load_reports {
                    budgets[0].record_tenant_bytes(now, &LINK, TENANT_WRITE_BYTES);
                }
                link.send_packet(now, packet, TENANT_WRITE_BYTES);
            }
        }
    }
    (copied_bytes as f64 / 2.0 / bytes_per_second, max_delay)
}

#[test]
fn copies_fill_a_link_and_keep_its_queue_short() {
    for (
        link_mib_per_second,
        round_trip_us,
        controller_count,
        accounts_per_controller,
        max_delay_us,
    ) in [
        (117.0, 200, 1, 2, 1500),
        (117.0, 200, 1, 8, 2500),
        (117.0, 200, 4, 2, 4000),
        (148.0, 2500, 1, 2, 2000),
        (2900.0, 100, 1, 8, 1000),
    ] {
        let round_trip = Duration::from_micros(round_trip_us);
        let (fraction, max_delay) = run_scenario(&Scenario {
            link_mib_per_second,
            round_trip,
            controller_count,
            accounts_per_controller,
            ..GIGABIT_LINK
        });
        assert!(
            fraction > 0.9 && max_delay < Duration::from_micros(max_delay_us),
            "{controller_count} controllers with {accounts_per_controller} accounts each use {fraction} \
             of {link_mib_per_second} MiB/s, with a delay of {max_delay:?}"
        );
    }
}

#[test]
fn waits_for_a_core_do_not_starve_the_copies_of_several_controllers() {
    let max_core_wait = Duration::from_millis(30);
    let scenario =
        Scenario { link_mib_per_second: 200.0, controller_count: 4, max_core_wait, ..GIGABIT_LINK };
    let (fraction, max_delay) = run_scenario(&scenario);
    assert!(fraction > 0.7 && max_delay < 2 * max_core_wait, "{fraction}, {max_delay:?}");
}

/// The constant floors alone queue 34 ms here.
#[test]
fn queue_of_many_controllers_is_not_taken_for_jitter() {
    let (_, max_delay) = run_scenario(&Scenario { controller_count: 16, ..GIGABIT_LINK });
    assert!(max_delay < Duration::from_millis(40), "{max_delay:?}");
}

#[test]
fn queue_is_longer_only_while_neither_node_has_a_tenant() {
    let idle = Scenario { has_light_tenants: false, ..GIGABIT_LINK };
    let (_, max_delay) = run_scenario(&idle);
    assert!((1500..4000).contains(&max_delay.as_micros()), "{max_delay:?}");
    for scenario in
        [Scenario { tenant_queue_depth: 1, ..idle }, Scenario { has_load_reports: false, ..idle }]
    {
        let (_, max_delay) = run_scenario(&scenario);
        assert!(max_delay < Duration::from_micros(1500), "{max_delay:?}");
    }
}

#[test]
fn queue_does_not_replace_an_ambient_delay_that_has_ended() {
    let temporary_delay = Duration::from_millis(10);
    let (fraction, max_delay) = run_scenario(&Scenario { temporary_delay, ..GIGABIT_LINK });
    assert!(fraction > 0.9 && max_delay < Duration::from_millis(2), "{fraction}, {max_delay:?}");
}

#[test]
fn copies_get_a_fifth_of_a_link_that_a_tenant_fills() {
    for tenant_queue_depth in [64, 256, 1024] {
        let (fraction, _) =
            run_scenario(&Scenario { tenant_queue_depth, has_load_reports: false, ..GIGABIT_LINK });
        assert!(
            (0.2..0.5).contains(&fraction),
            "copies use {fraction} of the link beside a queue depth of {tenant_queue_depth}"
        );
    }
}

#[test]
fn controllers_together_get_a_fifth_beside_a_tenant_of_another_controller() {
    for controller_count in [1, 2, 4] {
        let (fraction, _) =
            run_scenario(&Scenario { controller_count, tenant_queue_depth: 1024, ..GIGABIT_LINK });
        assert!(
            (0.2..0.4).contains(&fraction),
            "{controller_count} controllers use {fraction} of the link"
        );
    }
}

#[test]
fn accounts_share_a_window_until_they_are_idle_or_dropped() {
    let (budget, now) = (CopyBudget::default(), Instant::now());
    let [mut first, mut second] = [(); 2].map(|()| budget.open_account());
    let window_bytes = first.request_share(now, &LINK).limit_bytes;
    second.start_transfer(now, &LINK, window_bytes);
    second.release_idle_shares();
    assert_eq!(second.request_share(now, &LINK).free_bytes, 0);
    assert_eq!(first.request_share(now, &LINK).free_bytes, window_bytes / 2);
    drop(second);
    assert_eq!(first.request_share(now, &LINK).free_bytes, window_bytes);
    first.release_idle_shares();
    assert!(budget.0.lock().windows.is_empty());
}
