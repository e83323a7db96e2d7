//! The routes that operators call.

use std::sync::Arc;
use std::time::Instant;

use axum::{Json, Router};
use pipevol_api::*;
use pipevol_protocol::VolumeId;
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Server;
use super::credential_routes::{create_join_token, create_plugin_credential};
use super::openapi::DocumentedRouter;
use super::request::{ErrorResponse, Input, NoInput, NodeReader, Operator, PathNames, Reply};
use super::scope::Scope;
use crate::leader_record::{FORMAT_VERSION, LEADER_KEY, get_format_version};
use crate::rules::{
    Command, DiskAction, ImageAction, Manager, NodeAction, Operation, Outcome, Page, ProjectAction,
    ScheduleAction, SnapshotAction, TokenAction, VolumeAction,
};
use crate::store::verify_records;

/// The arguments of a request that stores nothing.
struct Read<'a, I> {
    rules: &'a mut Manager,
    now: Instant,
    names: &'a PathNames,
    scope: &'a Scope,
    input: &'a I,
    query_id: u64,
}

impl Read<'_, PageQuery> {
    /// The request's query, limited to the caller's project.
    fn get_query(&self) -> Result<PageQuery, ApiError> {
        Ok(PageQuery {
            project: self.scope.select_project(self.input.project.as_deref())?,
            ..self.input.clone()
        })
    }

    /// The same for a list that is ordered by full names.
    fn get_name_query(&self) -> Result<PageQuery, ApiError> {
        let mut query = self.get_query()?;
        self.scope.qualify_cursor(&mut query.after).map(|()| query)
    }
}

pub fn build_router() -> Router<Arc<Server>> {
    let mut router = DocumentedRouter::new();
    router.add_route::<NoInput, ClusterStatus, _>("getStatus", "GET /v1/status", get_status);
    router.add_route::<NoInput, Overview, _>("getOverview", "GET /v1/overview", get_overview);
    router.add_read("listEvents", "GET /v1/events", |read: Read<EventQuery>| {
        let mut query = EventQuery {
            project: read.scope.select_project(read.input.project.as_deref())?,
            ..read.input.clone()
        };
        query.volume.iter_mut().try_for_each(|name| read.scope.resolve_volume(read.rules, name))?;
        Ok(read.rules.list_events(&query))
    });
    router.add_route::<NoInput, MetadataBackup, _>("createBackup", "GET /v1/backup", create_backup);
    router.add_route::<JoinTokenRequest, JoinToken, _>(
        "createJoinToken",
        "POST /v1/join-tokens",
        create_join_token,
    );
    router.add_read("getRecoveryPlan", "GET /v1/recovery", |read: Read<RecoveryQuery>| {
        read.rules.get_recovery_plan(read.now, read.input.preferred_node.as_deref())
    });
    router.add_command::<_, RecoveryPlan>("recoverMetadata", "POST /v1/recovery", |_, request| {
        Operation::RecoverMetadata(request)
    });
    add_project_routes(&mut router);
    add_volume_routes(&mut router);
    add_snapshot_routes(&mut router);
    add_schedule_routes(&mut router);
    add_image_routes(&mut router);
    add_node_routes(&mut router);
    add_disk_routes(&mut router);
    super::backup_routes::add_backup_routes(&mut router);
    router.into_router()
}

fn add_project_routes(router: &mut DocumentedRouter) {
    router.add_list("listProjects", "GET /v1/projects", |read| {
        Ok(read.rules.list_projects(&read.get_query()?))
    });
    router.add_command::<_, ProjectInfo>(
        "createProject",
        "POST /v1/projects",
        |_, CreateProjectRequest { name, quota, encrypt }| Operation::Project {
            project: name,
            action: ProjectAction::Create(ProjectSettings { quota, encrypt: Some(encrypt) }),
        },
    );
    router.add_command::<_, ProjectInfo>(
        "updateProject",
        "PATCH /v1/projects/{project}",
        |names, settings| Operation::Project {
            project: names.project,
            action: ProjectAction::Update(settings),
        },
    );
    router.add_command::<NoInput, ()>(
        "deleteProject",
        "DELETE /v1/projects/{project}",
        |names, _| Operation::Project { project: names.project, action: ProjectAction::Delete },
    );
    router.add_command::<NoInput, KeyRotation>("rotateKeys", "POST /v1/keys/rotate", |_, _| {
        Operation::RotateKeys
    });
    router.add_list("listTokens", "GET /v1/tokens", |read| {
        Ok(read.rules.list_tokens(&read.get_query()?))
    });
    router.add_command::<CreateTokenRequest, TokenInfo>(
        "createToken",
        "POST /v1/tokens",
        |_, request| Operation::Token {
            token: request.name.clone(),
            action: TokenAction::Create(request),
        },
    );
    router.add_command::<NoInput, ()>("revokeToken", "DELETE /v1/tokens/{token}", |names, _| {
        Operation::Token { token: names.token, action: TokenAction::Revoke }
    });
}

fn add_volume_routes(router: &mut DocumentedRouter) {
    let route = |method: &str, suffix: &str| format!("{method} /v1/volumes/{{volume}}{suffix}");
    router.add_list("listVolumes", "GET /v1/volumes", |read| {
        Ok(read.rules.list_volumes(&read.get_name_query()?))
    });
    router.add_list("listVolumeStatistics", "GET /v1/stats", |read| {
        Ok(read.rules.list_volume_statistics(read.now, &read.get_name_query()?))
    });
    router.add_read("getVolume", &route("GET", ""), |read: Read<NoInput>| {
        read.rules.get_volume(&read.names.volume)
    });
    router.add_read("getVolumeStatistics", &route("GET", "/stats"), |read: Read<NoInput>| {
        read.rules.get_volume_statistics(read.now, &read.names.volume)
    });
    router.add_read("getVolumeHistory", &route("GET", "/history"), |read: Read<NoInput>| {
        read.rules.get_volume_history(read.now, &read.names.volume)
    });
    router.add_read("verifyVolume", &route("POST", "/verify"), |read: Read<NoInput>| {
        read.rules.poll_verify(read.now, &read.names.volume, read.query_id)
    });
    router.add_command::<_, VolumeInfo>("createVolume", "POST /v1/volumes", |_, request| {
        Operation::CreateVolume { id: VolumeId(rand::random()), request }
    });
    router.add_command::<_, VolumeInfo>("updateVolume", &route("PATCH", ""), |names, request| {
        names.with_volume_action(VolumeAction::Update(request))
    });
    router.add_command::<NoInput, ()>("deleteVolume", &route("DELETE", ""), |names, _| {
        names.with_volume_action(VolumeAction::Delete)
    });
    router.add_command::<_, Attachment>(
        "attachVolume",
        &route("POST", "/attach"),
        |names, request| names.with_volume_action(VolumeAction::Attach(request)),
    );
    router.add_command::<NoInput, Attachment>(
        "commitMigration",
        &route("POST", "/migration/commit"),
        |names, _| names.with_volume_action(VolumeAction::CommitMigration),
    );
    router.add_command::<NoInput, ()>(
        "abortMigration",
        &route("POST", "/migration/abort"),
        |names, _| names.with_volume_action(VolumeAction::AbortMigration),
    );
    router.add_command::<_, ()>(
        "detachVolume",
        &route("POST", "/detach"),
        |names, DetachRequest { export_id }| {
            names.with_volume_action(
                export_id.map_or(VolumeAction::Detach, |export_id| VolumeAction::DetachExport {
                    export_id,
                }),
            )
        },
    );
    router.add_command::<_, ()>("releaseVolume", &route("POST", "/release"), |names, request| {
        names.with_volume_action(VolumeAction::Release(request))
    });
    router.add_command::<NoInput, VolumeInfo>(
        "salvageVolume",
        &route("POST", "/salvage"),
        |names, _| names.with_volume_action(VolumeAction::Salvage),
    );
    router.add_command::<_, ()>("acceptLoss", &route("POST", "/accept-loss"), |names, request| {
        names.with_volume_action(VolumeAction::AcceptLoss(request))
    });
}

fn add_snapshot_routes(router: &mut DocumentedRouter) {
    let route = |method: &str, suffix: &str| {
        format!("{method} /v1/volumes/{{volume}}/snapshots/{{snapshot}}{suffix}")
    };
    router.add_read(
        "listSnapshots",
        "GET /v1/volumes/{volume}/snapshots",
        |read: Read<NoInput>| {
            read.rules.poll_snapshot_list(read.now, &read.names.volume, read.query_id)
        },
    );
    router.add_list("listAllSnapshots", "GET /v1/snapshots", |read: Read<SnapshotQuery>| {
        let mut query = SnapshotQuery {
            project: read.scope.select_project(read.input.project.as_deref())?,
            ..read.input.clone()
        };
        query.volume.iter_mut().try_for_each(|name| read.scope.resolve_volume(read.rules, name))?;
        read.scope.qualify_cursor(&mut query.after)?;
        Ok(read.rules.list_snapshots(&query))
    });
    router.add_command::<NameRequest, SnapshotInfo>(
        "createSnapshot",
        "POST /v1/volumes/{volume}/snapshots",
        |names, request| {
            PathNames { snapshot: request.name, ..names }
                .with_snapshot_action(SnapshotAction::Create)
        },
    );
    router.add_command::<_, Vec<SnapshotInfo>>(
        "createSnapshotGroup",
        "POST /v1/snapshot-groups",
        |_, request| Operation::CreateSnapshotGroup(request),
    );
    router.add_read("getSnapshotDiff", &route("GET", "/diff"), |read: Read<DiffQuery>| {
        let names = [&*read.names.volume, &read.names.snapshot];
        read.rules.poll_diff(read.now, names, read.input, read.query_id)
    });
    router.add_command::<NoInput, ()>("deleteSnapshot", &route("DELETE", ""), |names, _| {
        names.with_snapshot_action(SnapshotAction::Delete)
    });
    router.add_command::<NoInput, ()>("revertSnapshot", &route("POST", "/revert"), |names, _| {
        names.with_snapshot_action(SnapshotAction::Revert)
    });
    router.add_command::<_, Attachment>(
        "attachSnapshot",
        &route("POST", "/attach"),
        |names, request| names.with_snapshot_action(SnapshotAction::Attach(request)),
    );
    router.add_command::<NoInput, ()>("detachSnapshot", &route("POST", "/detach"), |names, _| {
        names.with_snapshot_action(SnapshotAction::Detach)
    });
    router.add_command::<NameRequest, VolumeInfo>(
        "cloneSnapshot",
        &route("POST", "/clone"),
        |names, request| {
            names.with_snapshot_action(SnapshotAction::Clone {
                id: VolumeId(rand::random()),
                name: request.name,
            })
        },
    );
}

fn add_schedule_routes(router: &mut DocumentedRouter) {
    router.add_read("listSchedules", "GET /v1/schedules", |read: Read<NoInput>| {
        let schedules = read.rules.list_schedules().into_iter();
        Ok(Vec::from_iter(schedules.filter(|schedule| read.scope.includes(&schedule.spec.name))))
    });
    router.add_command::<ScheduleSpec, ScheduleInfo>(
        "createSchedule",
        "POST /v1/schedules",
        |_, spec| Operation::Schedule {
            schedule: spec.name.clone(),
            action: ScheduleAction::Create(spec),
        },
    );
    router.add_command::<NoInput, RunResult>(
        "runSchedule",
        "POST /v1/schedules/{schedule}/run",
        |names, _| Operation::Schedule { schedule: names.schedule, action: ScheduleAction::Run },
    );
    router.add_command::<NoInput, ()>(
        "deleteSchedule",
        "DELETE /v1/schedules/{schedule}",
        |names, _| Operation::Schedule { schedule: names.schedule, action: ScheduleAction::Delete },
    );
}

fn add_image_routes(router: &mut DocumentedRouter) {
    router.add_list("listImages", "GET /v1/images", |read| {
        Ok(read.rules.list_images(&read.get_name_query()?))
    });
    router.add_list("listBaseVolumes", "GET /v1/base-volumes", |read| {
        Ok(read.rules.list_base_volumes(&read.get_query()?))
    });
    router.add_read("getImage", "GET /v1/images/{image}", |read: Read<NoInput>| {
        read.rules.get_image(&read.names.image, read.scope.project.as_deref())
    });
    router.add_command::<_, ImageInfo>("createImage", "POST /v1/images", |_, request| {
        let CreateImageRequest { name, volume, snapshot } = request;
        let action = ImageAction::Create { id: VolumeId(rand::random()), volume, snapshot };
        Operation::Image { image: name, action }
    });
    router.add_command::<NoInput, ()>("deleteImage", "DELETE /v1/images/{image}", |names, _| {
        Operation::Image { image: names.image, action: ImageAction::Delete }
    });
}

fn add_node_routes(router: &mut DocumentedRouter) {
    let route = |method: &str, suffix: &str| format!("{method} /v1/nodes/{{node}}{suffix}");
    router.add_list("listNodes", "GET /v1/nodes", |read| Ok(read.rules.list_nodes(read.input)));
    router.add_read("checkStop", "GET /v1/stop-check", |read| read.rules.check_stop(read.input));
    router.add_read("getNode", &route("GET", ""), |read: Read<NoInput>| {
        read.rules.get_node(&read.names.node)
    });
    router.add_route::<NoInput, NodeAttachments, _>(
        "listNodeAttachments",
        &route("GET", "/attachments"),
        list_node_attachments,
    );
    router.add_route::<NoInput, PluginCredential, _>(
        "createPluginCredential",
        &route("POST", "/plugin-credentials"),
        create_plugin_credential,
    );
    router.add_read("getDrainProgress", &route("GET", "/drain"), |read: Read<NoInput>| {
        read.rules.get_drain_progress(&read.names.node)
    });
    router.add_command::<NoInput, NodeInfo>("cordonNode", &route("POST", "/cordon"), |names, _| {
        names.with_node_action(NodeAction::Cordon)
    });
    router.add_command::<NoInput, NodeInfo>(
        "uncordonNode",
        &route("POST", "/uncordon"),
        |names, _| names.with_node_action(NodeAction::Uncordon),
    );
    router.add_command::<NoInput, DrainProgress>(
        "drainNode",
        &route("POST", "/drain"),
        |names, _| names.with_node_action(NodeAction::Drain),
    );
    router.add_command::<_, NodeInfo>(
        "startMaintenance",
        &route("POST", "/maintenance"),
        |names, request| names.with_node_action(NodeAction::StartMaintenance(request)),
    );
    router.add_command::<NoInput, NodeInfo>(
        "restartNode",
        &route("POST", "/restart"),
        |names, _| names.with_node_action(NodeAction::Restart),
    );
    router.add_command::<_, ()>("evacuateNode", &route("POST", "/evacuate"), |names, request| {
        names.with_node_action(NodeAction::Evacuate(request))
    });
    router.add_command::<NoInput, ()>("removeNode", &route("DELETE", ""), |names, _| {
        names.with_node_action(NodeAction::Remove)
    });
    router.add_command::<NoInput, ()>(
        "confirmHost",
        &route("POST", "/confirm-host"),
        |names, _| names.with_node_action(NodeAction::ConfirmHost),
    );
    router.add_command::<NoInput, ()>("deleteOrphans", &route("DELETE", "/orphans"), |names, _| {
        names.with_node_action(NodeAction::DeleteOrphans)
    });
    router.add_command::<_, ()>("setFaults", &route("PUT", "/faults"), |names, faults| {
        names.with_node_action(NodeAction::SetFaults(faults))
    });
}

fn add_disk_routes(router: &mut DocumentedRouter) {
    let route = |method: &str, suffix: &str| format!("{method} /v1/nodes/{{node}}/disks{suffix}");
    router.add_command::<_, DiskInfo>("addDisk", &route("POST", ""), |names, disk| {
        names.with_disk_action(disk, DiskAction::Add)
    });
    router.add_read("getDiskDrainProgress", &route("GET", "/drain"), |read: Read<DiskPath>| {
        read.rules.get_disk_drain_progress(&read.names.node, &read.input.path)
    });
    router.add_command::<_, DrainProgress>("drainDisk", &route("POST", "/drain"), |names, disk| {
        names.with_disk_action(disk, DiskAction::Drain)
    });
    router.add_command::<_, ()>("removeDisk", &route("POST", "/remove"), |names, disk| {
        names.with_disk_action(disk, DiskAction::Remove)
    });
}

impl PathNames {
    fn with_disk_action(self, DiskPath { path }: DiskPath, action: DiskAction) -> Operation {
        Operation::Disk { node: self.node, path, action }
    }

    fn with_volume_action(self, action: VolumeAction) -> Operation {
        Operation::Volume { volume: self.volume, action }
    }

    fn with_snapshot_action(self, action: SnapshotAction) -> Operation {
        Operation::Snapshot { volume: self.volume, snapshot: self.snapshot, action }
    }

    fn with_node_action(self, action: NodeAction) -> Operation {
        Operation::Node { node: self.node, action }
    }
}

impl DocumentedRouter {
    fn add_read<I, O>(
        &mut self,
        operation_id: &str,
        route: &str,
        read: fn(Read<I>) -> Result<O, ApiError>,
    ) where
        I: DeserializeOwned + JsonSchema + Send + Sync + 'static,
        O: Serialize + JsonSchema + Send + 'static,
    {
        let handler = move |operator, Input(input)| execute_read(operator, input, read);
        self.add_route::<I, O, _>(operation_id, route, handler);
    }

    fn add_list<Q, T>(
        &mut self,
        operation_id: &str,
        route: &str,
        list: fn(Read<Q>) -> Result<Page<T>, ApiError>,
    ) where
        Q: DeserializeOwned + JsonSchema + Send + Sync + 'static,
        T: Serialize + JsonSchema + Send + 'static,
    {
        let handler = move |operator, Input(query)| async move {
            let Json(page) = execute_read(operator, query, list).await?;
            let header = page.next_after.map(|name| [(NEXT_PAGE_HEADER, name)]);
            Ok::<_, ErrorResponse>((header, Json(page.items)))
        };
        self.add_route::<Q, Vec<T>, _>(operation_id, route, handler);
    }

    /// `O` is the content of the operation's [`Outcome`].
    fn add_command<I, O>(
        &mut self,
        operation_id: &str,
        route: &str,
        build_operation: fn(PathNames, I) -> Operation,
    ) where
        I: DeserializeOwned + JsonSchema + Send + 'static,
        O: JsonSchema,
    {
        let handler = move |operator: Operator, Input(input)| {
            let operation = build_operation(operator.names.clone(), input);
            execute_command(operator, operation)
        };
        self.add_route::<I, O, _>(operation_id, route, handler);
    }
}

async fn execute_read<I, O>(
    operator: Operator,
    input: I,
    read: impl Fn(Read<I>) -> Result<O, ApiError>,
) -> Reply<O> {
    let (names, input, query_id) = (&operator.names, &input, operator.derive_query_id());
    operator
        .poll_rules(|rules, now| {
            read(Read { rules, now, names, scope: &operator.scope, input, query_id })
        })
        .await
}

async fn execute_command(operator: Operator, operation: Operation) -> Reply<Outcome> {
    let mut command = Command {
        request_id: operator.request_id.clone(),
        actor: operator.actor.clone(),
        operation,
    };
    let term = operator.server.get_term()?;
    term.update_rules(|rules, _| operator.scope.qualify_operation(rules, &mut command.operation))??;
    let (mut is_accepted, mut result_id) = (false, None);
    let advance_command = |rules: &mut Manager, now| {
        if !is_accepted {
            rules.handle_command(now, &command)?;
            (is_accepted, result_id) = (true, rules.get_accepted_result_id(&command));
        }
        rules.require_same_result(&command.operation, result_id.as_deref())?;
        rules.get_outcome(now, &command.operation)
    };
    let Json(mut outcome) = operator.poll_rules(advance_command).await?;
    if let Outcome::Attachment(attachment) = &mut outcome
        && let Some(subject) = attachment.tls_subject.take()
    {
        let authority = &operator.server.config.credentials.authority;
        attachment.tls_credential = Some(authority.issue_credential(&subject.into(), None)?);
    }
    if let Outcome::Token(info) = &mut outcome {
        info.token = Some(operator.server.config.credentials.issue_token(info)?);
    }
    Ok(Json(outcome))
}

async fn get_status(operator: Operator, _: Input<NoInput>) -> Reply<ClusterStatus> {
    let Json(status) = operator.poll_rules(|rules, _| Ok(rules.get_status())).await?;
    let metadata_warning = operator.server.store.find_warning().await;
    Ok(Json(ClusterStatus { metadata_warning, ..status }))
}

async fn get_overview(operator: Operator, _: Input<NoInput>) -> Reply<Overview> {
    let warning = operator.server.store.find_warning().await;
    operator.poll_rules(|rules, now| Ok(rules.get_overview(now, warning.clone()))).await
}

async fn list_node_attachments(
    NodeReader { term, node }: NodeReader,
    _: Input<NoInput>,
) -> Reply<NodeAttachments> {
    Ok(Json(term.call_rules(|rules, _| rules.list_node_attachments(&node)).await?))
}

async fn create_backup(operator: Operator, _: Input<NoInput>) -> Reply<MetadataBackup> {
    let Json(()) = operator.poll_rules(|rules, now| rules.validate_backup(now)).await?;
    let Server { store, config, .. } = &*operator.server;
    let snapshot = store.load_snapshot().await;
    let mut records =
        snapshot.map_err(|error| ErrorCode::Unavailable.with_message(error.to_string()))?.records;
    records.remove(LEADER_KEY);
    verify_records(&records, FORMAT_VERSION).map_err(|error| {
        ErrorCode::Internal.with_message(store.create_damage_error(error).to_string())
    })?;
    Ok(Json(MetadataBackup {
        cluster_id: config.cluster_id,
        format_version: get_format_version(&records),
        records,
    }))
}
