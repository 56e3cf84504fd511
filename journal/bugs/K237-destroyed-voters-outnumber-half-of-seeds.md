# K237: with few seeds, voters from before a recovery serve the old state

## Found by

A model-run test of the fix of K225.

## Symptom

Fifteen nodes had the same five seeds, which all took part in a recovery. The voters that were named as destroyed later started first. A mount saw a rename undone, and its confirmed `mkdir` was lost.

## Cause

`wait_for_accepting_nodes` needed as many nodes as half of the seeds, but counted any node. With six seeds or fewer, three old voters sufficed.

## Fix

It needs half of the map's nodes, or half of the seeds themselves.

## Cost

After the loss of most nodes and most seeds, the survivors' `seeds` must be shortened, however few they are.

## Test

`tests/regressions/scenarios/voters/destroyed_voters_do_not_count_as_seeds.py`.
