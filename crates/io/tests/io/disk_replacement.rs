//! Another disk takes the path of one that is still open.

use std::fs;

use pipevol_protocol::BLOCK_SIZE;
use pipevol_store::disk::{DiskError, DiskOperation};

use crate::disk_driver::*;

#[test]
fn no_operation_reaches_the_disk_that_took_the_same_path() {
    for engine in list_engines() {
        let options = pipevol_io::DiskOptions { engine: Some(engine), ..DEFAULT_OPTIONS };
        let driver = DiskDriver::start(create_device_directory(), options);
        let unmounted = create_device_directory();
        fs::rename(&driver.directory, &unmounted).unwrap();
        let paths = [0, 1].map(|number| driver.get_path(build_segment_id(number)));
        fs::create_dir_all(paths[0].parent().unwrap()).unwrap();
        paths.iter().for_each(|path| fs::write(path, "new disk").unwrap());

        driver.execute_operation(build_write(0)).unwrap();
        driver.execute_operation(DiskOperation::Remove { file: build_segment_id(1) }).unwrap();
        driver.disk.delete_volume(KEY.volume).unwrap();
        paths.iter().for_each(|path| assert_eq!(fs::read(path).unwrap(), b"new disk"));
        assert!(!unmounted.path().join(KEY.volume.to_string()).exists());
        assert_eq!(driver.execute_operation(DiskOperation::List).unwrap_err(), DiskError::NotFound);
    }
}

#[test]
fn device_read_does_not_return_a_deleted_segment_that_is_still_open() {
    for directory in [create_memory_directory(), create_device_directory()] {
        let (driver, file) = (DiskDriver::start(directory, DEFAULT_OPTIONS), build_segment_id(0));
        driver.execute_operation(build_write(0)).unwrap();
        fs::remove_file(driver.get_path(file)).unwrap();
        let read = DiskOperation::Read {
            file,
            offset: 0,
            length: BLOCK_SIZE,
            bypasses_cache: true,
            is_bulk: false,
        };
        assert_eq!(driver.execute_operation(read).err(), Some(DiskError::NotFound));
    }
}

#[test]
fn durable_write_to_a_deleted_file_fails_and_the_next_one_creates_it() {
    for engine in list_engines() {
        let options = pipevol_io::DiskOptions { engine: Some(engine), ..DEFAULT_OPTIONS };
        let (driver, file) =
            (DiskDriver::start(create_device_directory(), options), build_segment_id(0));
        let buffers = vec![vec![1; BLOCK_SIZE].into()].into();
        let write = DiskOperation::WriteDurably { file, offset: 0, buffers };
        driver.execute_operation(write.clone()).unwrap();
        fs::remove_file(driver.get_path(file)).unwrap();
        assert_eq!(
            driver.execute_operation(write.clone()).err(),
            Some(DiskError::NotFound),
            "{engine:?}"
        );
        driver.execute_operation(write).unwrap();
        assert!(driver.get_path(file).exists());
    }
}

#[test]
fn device_read_and_sync_fail_for_an_open_segment_that_only_another_name_links() {
    for directory in [create_memory_directory(), create_device_directory()] {
        let (driver, file) = (DiskDriver::start(directory, DEFAULT_OPTIONS), build_segment_id(0));
        driver.execute_operation(build_write(0)).unwrap();
        fs::rename(driver.get_path(file), driver.get_path(build_segment_id(1))).unwrap();
        let read = DiskOperation::Read {
            file,
            offset: 0,
            length: BLOCK_SIZE,
            bypasses_cache: true,
            is_bulk: false,
        };
        for operation in [read, DiskOperation::Sync { file }] {
            assert_eq!(driver.execute_operation(operation).err(), Some(DiskError::NotFound));
        }
    }
}
