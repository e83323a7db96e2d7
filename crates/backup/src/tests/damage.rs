//! Damage gives an error that names the object, and never wrong data.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use pipevol_api::BackupState;

use super::*;

/// `None` is a missing object.
fn list_variants(original: &Bytes, other: &Bytes) -> Vec<Option<Bytes>> {
    let flip_bit = |index: usize| {
        let mut bytes = original.to_vec();
        bytes[index] ^= 1;
        Bytes::from(bytes)
    };
    let flips = [0, 8, 10, 12, 15, 16, 30, 60, original.len() - 1].map(flip_bit);
    let truncations = [0, 20, 60, original.len() - 1].map(|length| original.slice(..length));
    let extended = [&original[..], b"x"].concat().into();
    flips
        .into_iter()
        .chain(truncations)
        .chain([extended, other.clone()])
        .map(Some)
        .chain([None])
        .collect()
}

async fn replace_object(fixture: &Fixture, key: &Path, contents: Option<Bytes>) {
    match contents {
        Some(contents) => fixture.store.objects.put(key, contents.into()).await.map(drop).unwrap(),
        None => fixture.store.objects.delete(key).await.unwrap(),
    }
}

#[test]
fn verification_finds_any_damage_to_any_object() {
    for key in [None, Some("key")] {
        run_simulation(async {
            let fixture = Fixture::new(0, key, TINY_LAYOUT, 40);
            fixture.volume.write_blocks(20..40);
            let (id, expected, _) = fixture.create_backup().await;
            assert_eq!(
                fixture.repository.verify_backup(id).await.unwrap().verified_bytes,
                20 * BLOCK_BYTES
            );
            let mut objects = Vec::new();
            for (key, _) in fixture
                .store
                .list_objects("")
                .into_iter()
                .filter(|(key, _)| key.extension().is_some())
            {
                objects.push((
                    fixture.store.objects.get(&key).await.unwrap().bytes().await.unwrap(),
                    key,
                ));
            }
            assert_eq!(objects.len(), 8);
            for ((original, key), (other, _)) in objects.iter().zip(objects.iter().cycle().skip(1))
            {
                for variant in list_variants(original, other) {
                    let is_unfinished = variant.is_none() && key.extension() == Some("manifest");
                    replace_object(&fixture, key, variant).await;
                    let (report, restored) = (
                        fixture.repository.verify_backup(id).await,
                        fixture.restore_backup(id).await,
                    );
                    if is_unfinished {
                        assert_eq!(report, Err(BackupError::IncompleteBackup(id)));
                    } else {
                        let errors = report.unwrap().errors;
                        assert!(
                            errors.len() == 1 && errors[0].to_string().contains(key.as_ref()),
                            "{key}: {errors:?}"
                        );
                    }
                    assert_eq!(
                        restored.ok().as_ref(),
                        (key.extension() == Some("record")).then_some(&expected)
                    );
                    replace_object(&fixture, key, Some(original.clone())).await;
                }
            }
        });
    }
}

#[test]
fn wrong_missing_or_unexpected_key_is_named() {
    for (written_key, key, expected) in [
        (Some("right"), Some("wrong"), "encrypted with another key"),
        (Some("right"), None, "add the target with --key-file"),
        (None, Some("right"), "is not encrypted"),
    ] {
        run_simulation(async {
            let mut fixture = Fixture::new(0, written_key, TINY_LAYOUT, 40);
            let (id, ..) = fixture.create_backup().await;
            fixture.repository = build_repository(fixture.store.objects.clone(), key, TINY_LAYOUT);
            let message = fixture.restore_backup(id).await.unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        });
    }
}

#[test]
fn collection_keeps_what_a_damaged_backup_may_need() {
    for (suffix, is_missing) in
        [("index", false), ("table", true), ("manifest", false), ("record", true)]
    {
        run_simulation(async {
            let fixture = Fixture::new(0, None, TINY_LAYOUT, 32);
            fixture.volume.write_blocks(0..32);
            let (first, ..) = fixture.create_backup().await;
            let earlier = fixture.store.list_objects(suffix);
            fixture.volume.write_blocks(0..3);
            let (second, expected, _) = fixture.create_backup().await;
            let (key, _) = fixture
                .store
                .list_objects(suffix)
                .into_iter()
                .find(|object| !earlier.contains(object))
                .unwrap();
            let original = fixture.store.objects.get(&key).await.unwrap().bytes().await.unwrap();
            replace_object(&fixture, &key, (!is_missing).then(Bytes::new)).await;

            fixture.repository.delete_backup(first).await.unwrap();
            let is_listed_as_damaged = matches!(suffix, "manifest" | "record");
            assert_eq!(
                fixture.repository.collect_garbage(first).await.is_ok(),
                is_listed_as_damaged
            );
            let state = fixture.repository.list_backups(None, 1).await.unwrap()[0].state;
            assert_eq!(state == BackupState::Damaged, is_listed_as_damaged);
            replace_object(&fixture, &key, Some(original)).await;
            assert_eq!(fixture.restore_backup(second).await, Ok(expected));

            replace_object(&fixture, &key, Some(Bytes::new())).await;
            fixture.delete_and_collect(second).await;
            assert_eq!(fixture.store.list_objects("pack"), []);
        });
    }
}
