//! Moves a volume's controller to another node.

use std::time::Instant;

use pipevol_api::{ApiError, AttachRequest, ErrorCode, EventKind, NodeRole};
use pipevol_protocol::{View, VolumeId};

use super::Manager;
use super::records::{NodeMode, VolumeRecord};
use super::state::Node;

impl Node {
    /// Whether another volume would take the file descriptors that the clients of its volumes need.
    fn is_at_link_limit(&self) -> bool {
        let limit = self.session.as_ref().and_then(|session| session.store_limit);
        self.record.role == NodeRole::Controller
            && limit.is_some_and(|limit| self.linked_store_count >= limit.max_store_count)
    }
}

impl Manager {
    pub(super) fn rank_controller(&mut self, name: &str) {
        let node = &self.nodes[name];
        let is_eligible = node.record.role == NodeRole::Controller
            && node.accepts_volumes()
            && !node.is_at_link_limit();
        if self.placement.update_controller(name, is_eligible.then_some(node.volumes.len())) {
            self.retry_blocked_volumes();
        }
    }

    /// An attached volume never moves by itself, because its clients are on its controller's host.
    pub(super) fn relocate_detached_volume(&mut self, now: Instant, id: VolumeId) {
        if !self.volumes[&id].record.exports.is_empty()
            || self.is_warming_up()
            || self.recovery.is_recovering(id)
        {
            return;
        }
        match self.placement.choose_controller() {
            Ok(node) => {
                self.move_controller(now, id, node, "its node is down, draining or removed")
            }
            Err(_) => drop(self.blocked_volumes.insert(id)),
        }
    }

    pub(super) fn choose_attach_node(
        &self,
        record: &VolumeRecord,
        request: &AttachRequest,
    ) -> Result<String, ApiError> {
        let Some(name) = &request.node else {
            let current = &self.nodes[&record.controller];
            let should_move = match record.exports.is_empty() {
                true => !current.accepts_volumes(),
                false => request.force && !current.is_up(),
            };
            // Its error names the limit. Otherwise the request would wait for a node that is down.
            let is_limited = |node: &Node| node.accepts_volumes() && node.is_at_link_limit();
            if current.record.is_removed()
                || (should_move && !current.is_up() && self.nodes.values().any(is_limited))
            {
                return self.placement.choose_controller();
            }
            let alternative =
                should_move.then(|| self.placement.choose_controller().ok()).flatten();
            return Ok(alternative.unwrap_or_else(|| record.controller.clone()));
        };
        let node = self.find_node(name)?;
        let problem = if *name == record.controller {
            return Ok(name.clone());
        } else if node.record.role != NodeRole::Controller {
            "is not a controller node"
        } else if node.session.is_none() {
            "is down"
        } else if node.record.mode != NodeMode::Active {
            "is cordoned"
        } else if node.is_at_link_limit() {
            "has too few open files (RLIMIT_NOFILE) for another volume"
        } else {
            return Ok(name.clone());
        };
        Err(ErrorCode::FailedPrecondition.with_message(format!(
            "node {name} {problem}; choose another from `pipevol node list`"
        )))
    }

    pub(super) fn move_controller(
        &mut self,
        now: Instant,
        id: VolumeId,
        node: String,
        cause: &str,
    ) {
        if !self.volumes[&id].record.exports.is_empty() {
            self.track_closing_export(id);
        }
        self.record_former_volume(id);
        self.notify_controller(id);
        let volume = self.get_volume_mut(id);
        (volume.observation, volume.last_available_at) = (None, now);
        let VolumeRecord { name, controller, .. } = &volume.record;
        let message = format!(
            "the controller of volume {name} moves from node {controller} to {node}: {cause}"
        );
        self.record_event(now, EventKind::ControllerMoved, Some(id), Some(&node), message);
        self.reconfigure_volume(now, id, |record| {
            record.controller = node;
            for export in &mut record.exports {
                if export.uri.take().is_some() && export.spec.view != View::Head {
                    export.replaced_export.get_or_insert(export.spec.id);
                }
            }
        });
    }
}
