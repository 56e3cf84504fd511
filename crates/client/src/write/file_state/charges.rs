//! Keeps the credit of a file's buffered writes until they are committed or dropped.

use std::collections::VecDeque;

use shinglefs_session::Charge;

use super::FileState;
use crate::write::FileBuffer;

/// Each charge after the end of its chunks' sequence numbers, in ascending order.
pub(super) type Charges = VecDeque<(u64, Charge)>;

/// The credit of a write in progress. When it is dropped, it stays with the chunks that are buffered then.
pub(crate) struct WriteCharge<'a> {
    buffer: &'a FileBuffer,
    charge: Option<Charge>,
}

impl FileBuffer {
    pub(crate) fn hold_charge(&self, charge: Charge) -> WriteCharge<'_> {
        WriteCharge {
            buffer: self,
            charge: Some(charge),
        }
    }
}

impl Drop for WriteCharge<'_> {
    fn drop(&mut self) {
        if let Some(charge) = self.charge.take() {
            self.buffer.access_file(|file| file.add_charge(charge));
        }
    }
}

impl FileState {
    fn add_charge(&mut self, mut charge: Charge) {
        let chunk_count = self.chunks.len() + usize::from(self.tail.is_some());
        let end_sequence = self.first_sequence + chunk_count as u64;
        let is_absorbed = (self.charges.back_mut())
            .is_some_and(|(end, last)| *end == end_sequence && last.absorb(&mut charge));
        if !is_absorbed {
            self.charges.push_back((end_sequence, charge));
        }
        self.release_charges();
    }

    /// Call it after chunks may have left the buffer.
    pub(crate) fn release_charges(&mut self) {
        let (first_sequence, is_clean) = (self.first_sequence, self.is_clean());
        let is_settled = |(end, _): &mut (u64, Charge)| is_clean || *end <= first_sequence;
        while self.charges.pop_front_if(is_settled).is_some() {}
    }
}
