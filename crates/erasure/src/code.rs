//! Reed-Solomon P+Q arithmetic on one codeword, with the coders and decode plans built once.
//!
//! The kernels process whole blocks, because 4,096 is a multiple of every SIMD width and 4,088 is
//! not. Byte positions are independent, and callers overwrite the outer trailer of each result.

use std::sync::LazyLock;

use rusty_erasure::{Coder, DecodePlan, Matrix};
use shinglefs_protocol::{MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT};

use crate::block::Block;

static CODES: LazyLock<Vec<Code>> =
    LazyLock::new(|| (1..=MAX_DATA_COLUMN_COUNT).map(Code::new).collect());

pub(crate) struct Code {
    coder: Coder,
    /// Indexed by the target data column: one plan for each other column that a decode can omit.
    plans: Vec<Vec<DecodePlan>>,
}

impl Code {
    pub(crate) fn get(data_column_count: u8) -> Option<&'static Self> {
        CODES.get(usize::from(data_column_count).checked_sub(1)?)
    }

    fn new(data_column_count: usize) -> Self {
        let coder = Matrix::reed_solomon(data_column_count, PARITY_COLUMN_COUNT)
            .and_then(rusty_erasure::coder)
            .expect("k+2 is a valid code for k in 1..=8");
        let columns = 0..data_column_count + PARITY_COLUMN_COUNT;
        let create_plan = |target: usize, omitted: usize| {
            let is_source: Vec<bool> = (columns.clone())
                .map(|column| column != target && column != omitted)
                .collect();
            (coder.decode_plan(&is_source, &[target])).expect("any k columns are independent")
        };
        // Q is omitted first: a degraded read normally fetches the other data columns and P.
        let create_plans = |target: usize| {
            (columns.clone().rev())
                .filter(|&omitted| omitted != target)
                .map(|omitted| create_plan(target, omitted))
                .collect()
        };
        let plans = (0..data_column_count).map(create_plans).collect();
        Self { coder, plans }
    }

    pub(crate) fn compute_parity<const LENGTH: usize>(
        &self,
        data: &[&[u8]],
        parity: &mut [[u8; LENGTH]; PARITY_COLUMN_COUNT],
    ) {
        let [p, q] = parity;
        (self.coder.encode(data, &mut [p, q])).expect("data holds k slices of LENGTH bytes");
    }

    /// Decodes data column `target` from each available subset of k other columns of `codeword`,
    /// until `is_correct` accepts a result. Returns whether `output` holds such a result.
    pub(crate) fn decode_block(
        &self,
        codeword: &[Option<&[u8]>],
        target: usize,
        output: &mut Block,
        is_correct: impl Fn(&Block) -> bool,
    ) -> bool {
        self.plans[target].iter().any(|plan| {
            // `recover_with` fails without any arithmetic if a source of `plan` is absent.
            (self.coder.recover_with(plan, codeword, &mut [output])).is_ok() && is_correct(output)
        })
    }
}
