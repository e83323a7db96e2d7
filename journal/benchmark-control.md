# A control for the main job

> **Superseded.** The model now saturates before pipevol does. The counted limit and a disk probe are the controls instead.

## Problem

The main job's p99 was 3.9, 22 and 9.3 ms in three trials of commit 962f96b on one VM. Two VMs of one kind differ by a factor of
two, and one VM's disk does within minutes. So a miss could be the design's, the code's or the machine's.

## Options

| Control | Result |
|---|---|
| The previous release, alternately | It shows a ratio, but not whether the target can be met at that moment. Kept as `--baseline`. |
| The fio disk probe | It has no link, encryption or wake-up, and times a request from its submission. It met the target while every store missed. Kept for the disk's own limits. |
| A model of the whole write path | The same client, checks and schedule measure it. Chosen: `experiments/write_path_model`, with `scripts/benchmark --model`. |

## What the model showed

The reference layout on 4 GiB, uniform addresses and 6 s trials, on a disk that took 75,000 small writes/s. These trials preceded
`--model`. The model's `--mode` is `device`, `staged` (memory, written once) or `inline` (twice), and its `--space-ratio` is slots per block.

| Acknowledges from | Space | Data is written | Device writes/s | Write p99, ms | Flush p50, ms |
|---|---|---|---|---|---|
| The device | 1.2 | Once | 57,000 | 8.2, 2.9, 22 | 2.1–3.1 |
| Memory | 1.2 | Once | 57,000 | 26, 8.9, 1.4 | 1.8–4.2 |
| Memory | 1.2 | Twice | 51,000–57,000 | 618, 1.2, 448 | 2.3–14 |
| The device | 2 | Once | 20,000 | 2.3, 1.7, 2.9 | 1.4–1.8 |
| Memory | 1.5 | Once | 37,000 | 1.3, 1.9, 0.9 | 1.2–2.4 |
| Memory | 2 | Once | 20,000 | 1.5, 1.1, 1.3 | 1.3–1.6 |
| Memory | 2 | Twice | 20,000 | 1.3, 1.4, 1.3 | 1.7–1.9 |

The suite runs the sixth row.

## Limits

The model never checkpoints, extends a file, punches a hole or touches new memory. Its controller is one thread, 81 to 88% busy in
the main job, so it is no ceiling for the highest rate or for 15 volumes. On one slow VM it missed in 17 of 18 trials.

## How to run it

```sh
cargo build --release --manifest-path experiments/write_path_model/Cargo.toml --target-dir target/model
scripts/benchmark main --size 2G --duration 6s --warmup 2s --repeats 5 --distribution uniform --frontend nbd \
    --no-probe --model target/model/release/write_path_model --baseline ./old-pipevol
```

The model does checksums, encryption to three processes, writes into an aged file, and real syncs. It joins the open-loop write cases, `commit` and the
`writes` group. It runs a case's load and flush stall, without its snapshots, rebuilds or other faults. It always has three copies, NBD and a full
volume of at most `--size`, and each copy takes twice the volume's size.
