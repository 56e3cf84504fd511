//! Checks the block format and the code against `docs/internals/format.md`, and their failure handling.

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_erasure::{
    BlockAddress, CorruptBlock, convert_to_payload, encode_stripe, extract_payload,
    reconstruct_column, verify_block,
};
use shinglefs_protocol::{Error, Result, SegmentId};
use twox_hash::XxHash3_64;

const SEGMENT: SegmentId = SegmentId(0x0123_4567_89ab_cdef);
const FIRST_BLOCK: u32 = 7;
const BLOCK_COUNT: u32 = 3;
const CELL_PAYLOAD_BYTES: usize = BLOCK_COUNT as usize * 4080;

fn encode_whole_cells(
    segment: SegmentId,
    first_block: u32,
    block_count: u32,
    k: u8,
    pieces: &[Bytes],
) -> Vec<Bytes> {
    let cells = encode_stripe(segment, first_block, block_count, k, pieces);
    cells.iter().map(|cell| cell.concat().into()).collect()
}

fn get_address(column: usize, index: usize) -> BlockAddress {
    BlockAddress {
        segment: SEGMENT,
        column: column as u8,
        block: FIRST_BLOCK + index as u32,
    }
}

fn generate_bytes(seed: u64, length_bytes: usize) -> Bytes {
    let mut bytes = vec![0; length_bytes];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

fn encode_columns(k: usize, pieces: &[Bytes]) -> Vec<Bytes> {
    encode_whole_cells(SEGMENT, FIRST_BLOCK, BLOCK_COUNT, k as u8, pieces)
}

fn encode_random(k: usize, seed: u64) -> Vec<Bytes> {
    encode_columns(k, &[generate_bytes(seed, k * CELL_PAYLOAD_BYTES)])
}

fn reconstruct_target(columns: &[Option<Bytes>], target: usize) -> Result<Bytes> {
    let k = columns.len() as u8 - 2;
    reconstruct_column(SEGMENT, FIRST_BLOCK, BLOCK_COUNT, k, columns, target as u8)
}

fn erase_columns(cells: &[Bytes], erased: &[usize]) -> Vec<Option<Bytes>> {
    (0..cells.len())
        .map(|column| (!erased.contains(&column)).then(|| cells[column].clone()))
        .collect()
}

fn flip_bit(cell: &[u8], bit: usize) -> Bytes {
    let mut bytes = cell.to_vec();
    bytes[bit / 8] ^= 1 << (bit % 8);
    bytes.into()
}

/// CRC-32C, one bit at a time.
fn compute_reference_crc(bytes: &[u8]) -> u32 {
    !bytes.iter().fold(!0, |crc, &byte| {
        (0..8).fold(crc ^ u32::from(byte), |crc, _| {
            (crc >> 1) ^ ((crc & 1) * 0x82f6_3b78)
        })
    })
}

/// The formulas of `docs/internals/format.md`, without the coding and CRC libraries.
fn encode_reference(k: usize, payload: &[u8]) -> Vec<Vec<u8>> {
    let mut payload = payload.to_vec();
    payload.resize(k * CELL_PAYLOAD_BYTES, 0);
    let mut cells = vec![Vec::new(); k + 2];
    for index in 0..BLOCK_COUNT as usize {
        let compute_seed = |column: usize| {
            let block = (FIRST_BLOCK + index as u32).to_le_bytes();
            XxHash3_64::oneshot(&[&SEGMENT.0.to_le_bytes()[..], &block, &[column as u8]].concat())
        };
        let mut blocks: Vec<Vec<u8>> = (0..k)
            .map(|column| {
                let bytes = &payload[column * CELL_PAYLOAD_BYTES + index * 4080..][..4080];
                let hash = XxHash3_64::oneshot_with_seed(compute_seed(column), bytes);
                [bytes, &hash.to_le_bytes()].concat()
            })
            .collect();
        let (mut p, mut q) = (vec![0u8; 4088], vec![0u8; 4088]);
        for block in blocks.iter().rev() {
            for (offset, byte) in block.iter().enumerate() {
                p[offset] ^= byte;
                q[offset] = (q[offset] << 1) ^ ((q[offset] >> 7) * 0x1d) ^ byte;
            }
        }
        blocks.extend([p, q]);
        for (column, mut block) in blocks.into_iter().enumerate() {
            block.extend([1, 0, 0, 0]);
            block.extend(
                (compute_reference_crc(&block) ^ compute_seed(column) as u32).to_le_bytes(),
            );
            cells[column].extend(block);
        }
    }
    cells
}

#[test]
fn encode_matches_reference_for_any_split_into_pieces() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for k in 1..=8 {
        let capacity = k * CELL_PAYLOAD_BYTES;
        for length_bytes in [0, 1, 4080, random.random_range(0..capacity), capacity] {
            let payload = generate_bytes(random.random(), length_bytes);
            let mut rest = payload.clone();
            let mut pieces = vec![Bytes::new()];
            while !rest.is_empty() {
                let limit = [2, 4080, 30_000][random.random_range(0..3)];
                pieces.push(rest.split_to(random.random_range(0..=limit).min(rest.len())));
            }
            let is_equal = encode_columns(k, &pieces) == encode_reference(k, &payload);
            assert!(is_equal, "k={k}, length_bytes={length_bytes}");
        }
    }
}

#[test]
fn encode_of_large_stripe_round_trips_through_parity() {
    let (block_count, cell_bytes) = (533, 533 * 4080);
    let payload = generate_bytes(9, 3 * cell_bytes);
    let cells = encode_whole_cells(
        SEGMENT,
        FIRST_BLOCK,
        block_count,
        3,
        std::slice::from_ref(&payload),
    );
    let columns = erase_columns(&cells, &[0, 2]);
    let mut output = Vec::new();
    for (column, expected) in cells[..3].iter().enumerate() {
        let cell = reconstruct_column(SEGMENT, FIRST_BLOCK, block_count, 3, &columns, column as u8)
            .unwrap();
        assert!(cell == expected);
        extract_payload(get_address(column, 0), &cell, 0, cell_bytes, &mut output).unwrap();
    }
    assert!(output == payload);
}

#[test]
fn encode_matches_golden_vectors() {
    let payload: Bytes = (0..8 * CELL_PAYLOAD_BYTES)
        .map(|offset| (offset % 251) as u8)
        .collect();
    let cells = encode_columns(8, &[payload]);
    let block_ends = [0, 7, 8, 9].map(|column| {
        format!(
            "{:032x}",
            u128::from_be_bytes(cells[column][4080..4096].try_into().unwrap())
        )
    });
    assert_eq!(
        block_ends,
        [
            "094dad2c47d2964401000000159db902",
            "e70149032651e4b00100000017314698",
            "42c12c60d5d86b3c01000000d2c43bab",
            "a51b78079077ebdf01000000593a17ae"
        ]
    );
}

#[test]
fn reconstruct_returns_original_for_every_pattern_of_two_erasures() {
    for k in 1..=8 {
        let cells = encode_random(k, 2);
        for first in 0..k + 2 {
            for second in first..k + 2 {
                let columns = erase_columns(&cells, &[first, second]);
                for (target, expected) in cells.iter().enumerate() {
                    assert!(
                        reconstruct_target(&columns, target).as_ref() == Ok(expected),
                        "k={k}, erased={first},{second}, target={target}"
                    );
                }
            }
        }
    }
}

#[test]
fn reconstruct_fails_for_every_pattern_of_three_erasures() {
    for k in 1..=8 {
        let cells = encode_random(k, 3);
        let expected = Err(Error::Undecodable {
            segment: SEGMENT,
            block: FIRST_BLOCK,
            valid_count: k as u8 - 1,
            required_count: k as u8,
        });
        for mask in (0u32..1 << (k + 2)).filter(|mask| mask.count_ones() == 3) {
            let erased: Vec<usize> = (0..k + 2)
                .filter(|column| mask >> column & 1 == 1)
                .collect();
            for &target in &erased {
                assert_eq!(
                    reconstruct_target(&erase_columns(&cells, &erased), target),
                    expected
                );
            }
        }
    }
}

#[test]
fn reconstruct_treats_bad_block_as_erasure_of_its_codeword_only() {
    let cells = encode_random(8, 4);
    for target in [0, 8, 9] {
        let mut columns = erase_columns(&cells, &[target]);
        columns[1] = Some(flip_bit(&cells[1], 5));
        columns[2] = Some(flip_bit(&cells[2], 4096 * 8 + 5));
        columns[3] = Some(cells[3].slice(..2 * 4096 + 100));
        assert!(reconstruct_target(&columns, target).unwrap() == cells[target]);
    }
}

#[test]
fn reconstruct_detects_wrong_source_with_valid_checksums() {
    for k in 1..=8 {
        let (cells, other_cells) = (encode_random(k, 5), encode_random(k, 6));
        // With k = 1 a parity block is a complete copy, so it carries its own writer's hash.
        for wrong in (1..k + 2).filter(|_| k > 1) {
            let mut columns = erase_columns(&cells, &[0]);
            columns[wrong] = Some(other_cells[wrong].clone());
            assert!(verify_block(
                get_address(wrong, 0),
                k as u8,
                &other_cells[wrong][..4096]
            ));
            assert!(
                reconstruct_target(&columns, 0).unwrap() == cells[0],
                "k={k}, wrong={wrong}"
            );
            columns[if wrong == k { k + 1 } else { k }] = None;
            assert!(matches!(
                reconstruct_target(&columns, 0),
                Err(Error::Undecodable { .. })
            ));
        }
        let foreign_cells =
            encode_whole_cells(SegmentId(9), FIRST_BLOCK, BLOCK_COUNT, k as u8, &[]);
        let columns = erase_columns(&foreign_cells, &[0]);
        assert!(matches!(
            reconstruct_target(&columns, 0),
            Err(Error::Undecodable { .. })
        ));
    }
}

#[test]
fn reconstruct_rejects_invalid_geometry() {
    for (k, column_count, target, first_block) in [
        (0, 2, 0, 0),
        (9, 11, 0, 0),
        (2, 3, 0, 0),
        (2, 4, 4, 0),
        (2, 4, 0, u32::MAX),
    ] {
        let result = reconstruct_column(
            SEGMENT,
            first_block,
            1,
            k,
            &vec![None; column_count],
            target,
        );
        assert!(matches!(result, Err(Error::InvalidRequest { .. })));
    }
}

#[test]
fn verify_rejects_every_bit_flip_and_wrong_identity() {
    let cells = encode_random(2, 7);
    for column in [1, 2, 3] {
        let (address, block) = (get_address(column, 0), &cells[column][..4096]);
        assert!(verify_block(address, 2, block));
        assert!((0..4096 * 8).all(|bit| !verify_block(address, 2, &flip_bit(block, bit))));
        assert!(!verify_block(get_address(column, 1), 2, block));
        assert!(!verify_block(get_address(column ^ 1, 0), 2, block));
        assert!(!verify_block(
            BlockAddress {
                segment: SegmentId(1),
                ..address
            },
            2,
            block
        ));
        assert!(!verify_block(address, 2, &block[..4095]));
        assert!(!verify_block(address, 2, &[0; 4096]));
    }
}

#[test]
fn extract_names_first_bad_block_and_leaves_output_unchanged() {
    let cell = flip_bit(&encode_random(1, 8)[0], 4096 * 8);
    let mut output = vec![42];
    let result = extract_payload(get_address(0, 0), &cell, 10, 9000, &mut output);
    assert_eq!(
        result,
        Err(CorruptBlock {
            address: get_address(0, 1)
        })
    );
    assert_eq!(output, [42]);
    assert_eq!(
        extract_payload(get_address(0, 0), &cell, 8160, 4080, &mut output),
        Ok(())
    );
}

#[test]
fn fuzzed_columns_yield_original_bytes_or_error() {
    for seed in 0..2000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let k = random.random_range(1..=8);
        let payload = generate_bytes(seed, k * CELL_PAYLOAD_BYTES);
        let cells = encode_columns(k, std::slice::from_ref(&payload));
        let mut columns = erase_columns(&cells, &[]);
        let mutation_count = random.random_range(0..6);
        for _ in 0..mutation_count {
            let column = random.random_range(0..k + 2);
            let cell = &cells[column];
            columns[column] = match random.random_range(0..6) {
                0 => None,
                1 => Some(cell.slice(..random.random_range(0..cell.len()))),
                2 => Some(cell.slice(4096..)),
                3 => Some(cells[random.random_range(0..k + 2)].clone()),
                4 => Some(generate_bytes(
                    random.random(),
                    random.random_range(0..20_000),
                )),
                _ => Some(flip_bit(cell, random.random_range(0..cell.len() * 8))),
            };
        }
        let target = random.random_range(0..k + 2);
        match reconstruct_target(&columns, target) {
            Ok(cell) => assert!(cell == cells[target], "seed={seed}"),
            Err(error) => assert!(mutation_count > 2, "seed={seed}: {error}"),
        }
        let column = random.random_range(0..k);
        let blocks = columns[column].clone().unwrap_or_default();
        let (skip, length) = (random.random_range(0..9000), random.random_range(0..9000));
        let mut output = Vec::new();
        let result = extract_payload(get_address(column, 0), &blocks, skip, length, &mut output);
        let converted = convert_to_payload(get_address(column, 0), blocks.clone(), skip, length);
        assert!(
            converted == result.map(|()| output.clone().into()),
            "seed={seed}"
        );
        match result {
            Ok(()) => {
                let expected = &payload[column * CELL_PAYLOAD_BYTES + skip..][..length];
                assert!(output == expected, "seed={seed}");
            }
            Err(error) => assert!(
                blocks != cells[column] || skip + length > CELL_PAYLOAD_BYTES,
                "seed={seed}: {error}"
            ),
        }
    }
}
