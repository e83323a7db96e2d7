use axum::http::{StatusCode, Uri};
use pipevol_api::{EtcdUser, Secret, build_http_client};
use pipevol_manager::rules::{Writes, split_writes};
use pipevol_manager::store::TransactionOutcome::{Committed, Conflict};
use pipevol_manager::store::{MetadataStore, StoreError, Transaction, TransactionOutcome};
use serde_json::json;

use crate::daemon::Deployment;
use crate::etcd_cluster::{EtcdCluster, wait_until};

pub async fn commit_writes(
    store: &MetadataStore,
    expected_value: Option<&str>,
    writes: Writes,
) -> TransactionOutcome {
    let transaction = Transaction {
        guard_key: "guard",
        expected_value: expected_value.map(String::from),
        writes,
    };
    store.commit_transaction(&transaction).await.unwrap()
}

fn build_writes(writes: &[(&str, Option<&str>)]) -> Writes {
    writes.iter().map(|(key, value)| (key.to_string(), value.map(String::from))).collect()
}

/// Leaves the guard at "2".
async fn check_store_contract(store: &MetadataStore) {
    let mut follower = store.load_snapshot().await.unwrap();
    let first = build_writes(&[("guard", Some("1")), ("a", Some("é"))]);
    let second = build_writes(&[("guard", Some("2")), ("a", None), ("b", Some(""))]);
    assert_eq!(commit_writes(store, Some("1"), second.clone()).await, Conflict(None));
    assert_eq!(commit_writes(store, None, first.clone()).await, Committed);
    assert_eq!(store.load_snapshot().await.unwrap().records["a"], "é");
    assert_eq!(commit_writes(store, Some("1"), second).await, Committed);
    for stale_value in [None, Some("1")] {
        assert_eq!(
            commit_writes(store, stale_value, first.clone()).await,
            Conflict(Some("2".into()))
        );
    }

    // This exceeds one page, and one transaction in both operations and bytes.
    let build_value = |index| "x".repeat(if index < 8 { 250_000 } else { 1 });
    let writes = (0..1100).map(|index| (format!("many/{index:04}"), Some(build_value(index))));
    for batch in split_writes(writes.collect()) {
        assert_eq!(commit_writes(store, Some("2"), batch).await, Committed);
    }
    let records = store.load_snapshot().await.unwrap().records;
    assert!(records.len() == 1102 && !records.contains_key("a"));
    wait_until("the follower has every record", async || {
        store.refresh_snapshot(&mut follower).await.unwrap();
        follower.records == records
    })
    .await;
}

#[tokio::test]
async fn embedded_store_meets_the_contract_and_refuses_a_second_user() {
    let deployment = Deployment::new(1, None);
    let store = MetadataStore::open(&deployment.configs[0]).unwrap();
    check_store_contract(&store).await;
    assert!(matches!(MetadataStore::open(&deployment.configs[0]), Err(StoreError::InUse(_))));
}

#[tokio::test]
async fn etcd_store_compacts_old_revisions_and_keeps_recent_ones() {
    let etcd = EtcdCluster::start().await;
    let store = MetadataStore::open(&Deployment::new(1, Some(&etcd)).configs[0]).unwrap();
    let value = "x".repeat(512 << 10);
    for _ in 0..34 {
        commit_writes(&store, None, build_writes(&[("a", Some(&value))])).await;
    }
    let read_revision = async |revision: u64| {
        etcd.call_method("kv/range", &json!({ "key": "YQ==", "revision": revision })).await.is_ok()
    };
    assert_eq!([read_revision(10).await, read_revision(20).await], [false, true]);
}

#[tokio::test]
async fn refused_compaction_is_reported_until_etcd_is_compacted() {
    let etcd = EtcdCluster::start().await;
    // This proxy answers a compaction as etcd 3.5.28 answers that of a user without the role root.
    let (endpoint, client) = (etcd.config.endpoints[0].clone(), build_http_client().unwrap());
    let forward_request = move |uri: Uri, body: String| async move {
        if uri.path().ends_with("compaction") {
            return (
                StatusCode::FORBIDDEN,
                json!({ "message": "etcdserver: permission denied" }).to_string(),
            );
        }
        let response = client.post(format!("{endpoint}{uri}")).body(body).send().await.unwrap();
        (response.status(), response.text().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = Deployment::new(1, Some(&etcd)).configs.remove(0);
    config.etcd.as_mut().unwrap().endpoints =
        vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(
        axum::serve(listener, axum::Router::new().fallback(forward_request)).into_future(),
    );

    let store = MetadataStore::open(&config).unwrap();
    assert_eq!(store.find_warning().await, None);
    let value = "x".repeat(512 << 10);
    for _ in 0..17 {
        commit_writes(&store, None, build_writes(&[("a", Some(&value))])).await;
    }
    let warning = store.find_warning().await.unwrap();
    assert!(
        warning.contains("permission denied") && warning.contains("--auto-compaction"),
        "{warning}"
    );
    etcd.call_method("kv/compaction", &json!({ "revision": 10 })).await.unwrap();
    assert_eq!(store.find_warning().await, None);
}

#[tokio::test]
async fn etcd_store_meets_the_contract_through_compaction_and_authentication() {
    let etcd = EtcdCluster::start().await;
    let mut config = Deployment::new(1, Some(&etcd)).configs.remove(0);
    let store = MetadataStore::open(&config).unwrap();
    check_store_contract(&store).await;

    // Compacting exactly the revision of a deletion erases it from a watch that starts there.
    let mut follower = store.load_snapshot().await.unwrap();
    commit_writes(&store, Some("2"), build_writes(&[("b", None), ("c", Some("1"))])).await;
    let header = &etcd.call_method("kv/range", &json!({ "key": "YQ==" })).await.unwrap()["header"];
    etcd.call_method("kv/compaction", &json!({ "revision": header["revision"], "physical": true }))
        .await
        .unwrap();
    wait_until("the follower has the last transaction", async || {
        store.refresh_snapshot(&mut follower).await.unwrap();
        follower.records.contains_key("c")
    })
    .await;
    assert!(!follower.records.contains_key("b"));

    for (path, body) in [
        ("auth/user/add", json!({ "name": "root", "password": "correct" })),
        ("auth/role/add", json!({ "name": "root" })),
        ("auth/user/grant", json!({ "user": "root", "role": "root" })),
        ("auth/enable", json!({})),
    ] {
        etcd.call_method(path, &body).await.unwrap();
    }
    assert!(store.load_snapshot().await.is_err());
    for (password, is_accepted) in [("wrong", false), ("correct", true)] {
        config.etcd.as_mut().unwrap().user =
            Some(EtcdUser { name: "root".into(), password: Secret::new(password) });
        assert_eq!(
            MetadataStore::open(&config).unwrap().load_snapshot().await.is_ok(),
            is_accepted
        );
    }
}

#[tokio::test]
async fn follower_reloads_from_a_replaced_etcd_with_a_higher_revision() {
    let clusters = tokio::join!(EtcdCluster::start(), EtcdCluster::start());
    let [old_store, new_store] = [&clusters.0, &clusters.1]
        .map(|etcd| MetadataStore::open(&Deployment::new(1, Some(etcd)).configs[0]).unwrap());
    commit_writes(&old_store, None, build_writes(&[("old", Some("1"))])).await;
    let mut follower = old_store.load_snapshot().await.unwrap();
    for key in ["first", "second"] {
        commit_writes(&new_store, None, build_writes(&[(key, Some("1"))])).await;
    }
    wait_until("the follower has the last transaction", async || {
        new_store.refresh_snapshot(&mut follower).await.unwrap();
        follower.records.contains_key("second")
    })
    .await;
    assert_eq!(follower.records, new_store.load_snapshot().await.unwrap().records);
}

#[tokio::test]
async fn follower_of_a_silent_leader_reloads_once_after_a_compaction_by_another_user() {
    let etcd = EtcdCluster::start().await;
    let store = MetadataStore::open(&Deployment::new(1, Some(&etcd)).configs[0]).unwrap();
    commit_writes(&store, None, build_writes(&[("a", Some("1"))])).await;
    let mut follower = store.load_snapshot().await.unwrap();
    let foreign_write = json!({ "key": "YQ==", "value": "YQ==" });
    let header = &etcd.call_method("kv/put", &foreign_write).await.unwrap()["header"];
    etcd.call_method("kv/compaction", &json!({ "revision": header["revision"], "physical": true }))
        .await
        .unwrap();

    // Only a reload removes a key that etcd never had.
    let mut refresh_and_detect_reload = async || {
        follower.records.insert("marker".into(), String::new());
        store.refresh_snapshot(&mut follower).await.unwrap();
        follower.records.remove("marker").is_none()
    };
    wait_until("the follower has reloaded", &mut refresh_and_detect_reload).await;
    assert!(!refresh_and_detect_reload().await, "the follower reloads at each refresh");

    commit_writes(&store, None, build_writes(&[("a", None), ("b", Some("2"))])).await;
    wait_until("the follower has the last transaction", async || {
        store.refresh_snapshot(&mut follower).await.unwrap();
        follower.records == [("b".into(), "2".into())].into()
    })
    .await;
}
