# An overwritten label cost the whole drive

## Found by

A model-run test of the data path.

## Symptom

After a misdirected write to zone 0, the next start refused the drive as foreign. With two other nodes blank, 40 to 48 of 80 files returned `EIO`.
An unreadable block 0 failed a drive that had no columns.

## Cause

`read_label` used the zone headers only if zone 0 was unreadable or failed its checksum, and not if it had lost its magic. `probe_drive` read only the first copy of the label.

## Fix

The other zones also identify a drive whose zone 0 is overwritten. Most sampled zones of a data drive must have headers, so a drive with a new owner is still refused, as is one whose
erase was interrupted. The probe tries both copies.

Scrub reads every copy. It counts damage as a read error of a data drive, or as a fault of a metadata drive, so `status` names the drive. That fault must not keep new shards or leaders off the node, as it did at first. The label is not written again: a crash after the reset of zone 0 would look like an interrupted erase, and a drive without headers has no data to lose.

## Cost

Up to 16 more reads before a foreign drive is refused.

## Tests

`overwritten_label_is_replaced_by_headers_of_most_zones`, `probe_of_empty_drive_needs_one_readable_label`, and the regression scenario `K33`.
