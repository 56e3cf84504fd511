//! Decides which groups are lost, and from what and where each starts again. It changes nothing.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use shinglefs_cluster::{VoterPlanner, decode_map_snapshot, list_groups};
use shinglefs_metadata::state::SnapshotChunk;
use shinglefs_protocol::cluster::{ClusterMap, ShardInfo};
use shinglefs_protocol::{Address, Error, GroupId, NodeId, Result, ShardId};
use shinglefs_replication::{LogPosition, RESTORE_TERM_MARGIN};

use crate::archive::{ArchiveHeader, ArchiveReader};
use crate::create_refusal;
use crate::export::{download_archive, list_files, read_file};
use crate::messages::{DRIVE_SCAN_TIMEOUT, OpenExport};
use crate::retry::{is_damage, run_with_retries};
use crate::survey::{Survey, list_addresses};

/// Five nodes tolerate the loss of two. A leader adds the missing voters once nodes are available.
const MIN_RESTORED_VOTER_COUNT: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// A directory from [`crate::export_metadata`], whose files are further sources.
    pub export_directory: Option<PathBuf>,
    /// Nodes that never return with their metadata drives. All others must answer.
    pub destroyed_addresses: Vec<Address>,
    /// Whether a shard without any source starts again without its files.
    pub is_empty_shard_allowed: bool,
    /// Whether the state that a divergent replica has preserved ranks above all other sources.
    pub prefers_preserved_states: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Replica(NodeId, LogPosition),
    /// The state that a replica preserved when it was divergent.
    Preserved(NodeId, LogPosition),
    Copy(NodeId, ArchiveHeader),
    File(PathBuf, ArchiveHeader),
    /// The cluster map that a running node has received last.
    CachedMap(NodeId),
    Empty,
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(node, _) => write!(formatter, "the replica on {node}"),
            Self::Preserved(node, _) => write!(formatter, "the preserved state on {node}"),
            Self::Copy(node, _) => write!(formatter, "the copy on {node}"),
            Self::File(path, _) => path.display().fmt(formatter),
            Self::CachedMap(node) => write!(formatter, "the memory of {node}"),
            Self::Empty => formatter.write_str("an empty state"),
        }
    }
}

impl Source {
    pub(crate) fn get_position(&self) -> LogPosition {
        match self {
            Self::Replica(_, position) | Self::Preserved(_, position) => *position,
            Self::Copy(_, header) | Self::File(_, header) => header.position,
            Self::CachedMap(_) | Self::Empty => LogPosition::default(),
        }
    }

    /// Returns `None` for a source that is no archive.
    pub(crate) async fn open_archive(
        &self,
        survey: &Survey,
        group: GroupId,
    ) -> Result<Option<ArchiveReader>> {
        let download = async |node: NodeId, request: OpenExport| {
            let (rpc, address) = (&survey.rpc, &survey.nodes[&node].0.address);
            let response = rpc.call(address, &request, DRIVE_SCAN_TIMEOUT).await;
            response.map(|response| download_archive(rpc, response))
        };
        let bytes = match self {
            Self::Replica(node, _) => download(*node, OpenExport::Replica(group)).await?,
            Self::Preserved(node, _) => download(*node, OpenExport::Preserved(group)).await?,
            Self::Copy(node, header) => download(*node, OpenExport::Copy(*header)).await?,
            Self::File(path, _) => read_file(path.clone())?,
            Self::CachedMap(_) | Self::Empty => return Ok(None),
        };
        let (header, reader) = ArchiveReader::open(bytes).await?;
        if header.position < self.get_position() {
            return Err(create_refusal(format!(
                "{self} ends at {:?}, expected {:?}",
                header.position,
                self.get_position()
            )));
        }
        Ok(Some(reader))
    }

    /// Reads the whole source. Returns the map if `group` is the cluster map.
    async fn verify_archive(
        &self,
        survey: &Survey,
        group: GroupId,
    ) -> Result<Option<Arc<ClusterMap>>> {
        let (mut reader, mut map) = (self.open_archive(survey, group).await?, None);
        while let Some(reader) = &mut reader
            && let Some(chunk) = reader.read_chunk().await?
        {
            if group == GroupId::ClusterMap {
                map = Some(decode_map_snapshot(&chunk)?);
            }
        }
        Ok(map)
    }

    /// Whether the shard `group` has data on a drive of `survey`. A drive that held data gets another id
    /// when it is erased, and `create` accepts only blank ones.
    async fn has_data_on_drives(&self, survey: &Survey, group: GroupId) -> Result<bool> {
        let drives = BTreeSet::from_iter(survey.nodes.values().flat_map(|(_, scan)| &scan.drives));
        let mut reader = self.open_archive(survey, group).await?;
        while let Some(reader) = &mut reader
            && let Some(chunk) = reader.read_chunk().await?
        {
            if SnapshotChunk::decode(&chunk)?
                .list_segments_mut()
                .any(|segment| {
                    segment.committed_block_count > 0
                        && segment
                            .layout
                            .list_drives()
                            .any(|drive| drives.contains(&drive))
                })
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn ignore_damage<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(error) if is_damage(&error) => Ok(T::default()),
        result => result,
    }
}

#[derive(Clone, Debug)]
pub struct GroupPlan {
    pub group: GroupId,
    pub source: Source,
    pub is_source_divergent: bool,
    /// The unreadable or divergent sources that would have been preferred to `source`.
    pub damaged_sources: Vec<(Source, Error)>,
    pub voters: Vec<NodeId>,
    /// Above every term that the group has had, so that no id recurs (I7).
    pub term: u64,
    /// For the cluster map's group: the source's map, with all shards that exist.
    pub(crate) map: Option<ClusterMap>,
}

/// Returns a plan for each group that has lost most of its voters, the cluster map first.
pub async fn plan_recovery(
    survey: &mut Survey,
    options: &RecoveryOptions,
) -> Result<Vec<GroupPlan>> {
    let files = read_file_headers(survey, options).await?;
    let map = Planner {
        survey,
        files: &files,
        is_export_verified: false,
        prefers_preserved_states: options.prefers_preserved_states,
    }
    .find_map()
    .await?
    .map;
    if let Some(map) = &map {
        survey.visit_nodes(list_addresses(map)).await;
    }
    if let Some((node, error)) = survey.scan_errors.first_key_value() {
        return Err(create_refusal(format!(
            "cannot read the data drives of {node}; repeat the command, since a hung drive counts as failed after drive_timeout: {error}"
        )));
    }
    let silent_nodes = (survey.silent_nodes.iter())
        .filter(|(address, _)| !options.destroyed_addresses.contains(address));
    let errors = Vec::from_iter(silent_nodes.map(|(_, error)| error.to_string()));
    if !errors.is_empty() {
        return Err(create_refusal(format!(
            "nodes that do not answer may hold newer metadata; start them, or name them as destroyed: {}",
            errors.join("; ")
        )));
    }
    let mut planner = Planner {
        survey,
        files: &files,
        is_export_verified: false,
        prefers_preserved_states: options.prefers_preserved_states,
    };
    planner.is_export_verified = files.is_empty() || planner.verify_export_origin().await?;
    let has_data = (survey.nodes.values()).any(|(_, scan)| scan.max_allocation_term > 0);
    if has_data && !planner.is_export_verified && !options.is_empty_shard_allowed {
        return Err(create_refusal(format!(
            "the export may belong to another filesystem of {}, because none of its data is on the drives; \
             with --allow-empty, it is used for the groups that have no other source",
            survey.cluster
        )));
    }
    let map_choice = planner.find_map().await?;
    let Some(mut map) = map_choice.map.as_deref().cloned() else {
        return Err(map_choice.create_absence_error(GroupId::ClusterMap, "supply an export"));
    };
    planner.add_missing_shards(&mut map);
    map.revoked_serials.extend(survey.list_revoked_serials());

    let usable_nodes =
        (survey.nodes.values()).filter(|(inspection, _)| inspection.is_metadata_drive_usable);
    let mut voter_planner = VoterPlanner::new(
        usable_nodes.map(|(inspection, _)| (inspection.node, inspection.rack.clone())),
    );
    let (live_groups, lost_groups): (Vec<_>, Vec<_>) =
        list_groups(&map).partition(|&group| survey.has_quorum(group));
    for group in live_groups {
        voter_planner.record_group(map.get_voters(group), None);
    }
    let mut plans = Vec::new();
    for group in lost_groups {
        let mut choice = match group {
            GroupId::ClusterMap => map_choice.clone(),
            GroupId::Shard(_) => planner.choose_source(group).await?,
        };
        if choice.source == Source::Empty && !options.is_empty_shard_allowed {
            let advice = "supply an export, or allow an empty shard";
            return Err(choice.create_absence_error(group, advice));
        }
        // The loss of any other source is stated by its time.
        if let Source::Replica(_, position) = choice.source {
            choice
                .damaged_sources
                .extend(planner.list_failed_replicas(group, position));
        }
        let divergent_sources = planner.list_divergent_sources(group);
        let is_source_divergent = divergent_sources.contains(&choice.source);
        for source in divergent_sources {
            if !is_source_divergent
                && source.get_position() >= choice.source.get_position()
                && !matches!(choice.source, Source::CachedMap(_))
                && (choice.damaged_sources.iter()).all(|(other, _)| *other != source)
            {
                let reason = "it differs from the state that was served".to_owned();
                (choice.damaged_sources).push((source, Error::DamagedMetadata { reason }));
            }
        }
        plans.push(GroupPlan {
            group,
            is_source_divergent,
            source: choice.source,
            damaged_sources: choice.damaged_sources,
            voters: voter_planner.complete_voters(
                planner.list_former_voters(&map, group),
                MIN_RESTORED_VOTER_COUNT,
            )?,
            term: planner.find_max_term(group).max(map.get_min_term(group)) + RESTORE_TERM_MARGIN,
            map: (group == GroupId::ClusterMap).then(|| map.clone()),
        });
    }
    Ok(plans)
}

async fn read_file_headers(
    survey: &Survey,
    options: &RecoveryOptions,
) -> Result<Vec<(PathBuf, ArchiveHeader)>> {
    let mut files = Vec::new();
    let paths = options
        .export_directory
        .as_deref()
        .map(list_files)
        .transpose()?;
    for path in paths.unwrap_or_default() {
        let problem = match ArchiveReader::open(read_file(path.clone())?).await {
            Ok((header, _)) if header.cluster == survey.cluster => {
                files.push((path, header));
                continue;
            }
            Ok((header, _)) => {
                format!("belongs to {}, expected {}", header.cluster, survey.cluster)
            }
            Err(_) => "is no metadata export".to_owned(),
        };
        return Err(create_refusal(format!("{} {problem}", path.display())));
    }
    Ok(files)
}

#[derive(Clone)]
struct SourceChoice {
    source: Source,
    /// The result of [`Source::verify_archive`].
    map: Option<Arc<ClusterMap>>,
    damaged_sources: Vec<(Source, Error)>,
}

impl SourceChoice {
    fn create_absence_error(&self, group: GroupId, advice: &str) -> Error {
        let causes =
            (self.damaged_sources.iter()).map(|(source, error)| format!("{source}: {error}; "));
        let causes = String::from_iter(causes);
        create_refusal(format!(
            "the {group} has no readable replica or copy; {causes}{advice}"
        ))
    }
}

struct Planner<'a> {
    survey: &'a Survey,
    files: &'a [(PathBuf, ArchiveHeader)],
    /// If false, the positions in `files` cannot be compared with those of other sources.
    is_export_verified: bool,
    prefers_preserved_states: bool,
}

impl Planner<'_> {
    fn list_files(&self, group: GroupId) -> impl Iterator<Item = Source> {
        (self.files.iter())
            .filter(move |(_, header)| header.group == group)
            .map(|(path, header)| Source::File(path.clone(), *header))
    }

    fn list_divergent_sources(&self, group: GroupId) -> Vec<Source> {
        (self.survey.list_replicas(group).into_iter())
            .filter(|replica| replica.is_divergent)
            .map(|replica| Source::Replica(replica.member.node, replica.position))
            .collect()
    }

    /// The most recent source is first. Divergent replicas follow the other sources, unless no other
    /// replica answers, which is how an operator selects a divergent state.
    fn list_sources(&self, group: GroupId) -> Vec<Source> {
        let replicas = (self.survey.list_replicas(group).into_iter())
            .filter(|replica| !replica.voter_sets.is_empty())
            .map(|replica| Source::Replica(replica.member.node, replica.position));
        let mut divergent_sources = self.list_divergent_sources(group);
        if (replicas.clone()).all(|source| divergent_sources.contains(&source)) {
            divergent_sources.clear();
        }
        let copies = (self.survey.list_copies(group).into_iter())
            .map(|(node, header)| Source::Copy(node, header));
        let preserved_states = (self.survey.list_replicas(group).into_iter())
            .filter(|_| self.prefers_preserved_states)
            .filter_map(|replica| {
                Some(Source::Preserved(
                    replica.member.node,
                    replica.preserved_position?,
                ))
            });
        let mut sources = Vec::from_iter(
            replicas
                .chain(preserved_states)
                .chain(copies)
                .chain(self.list_files(group)),
        );
        sources.sort_by_key(|source| {
            let is_verified = self.is_export_verified || !matches!(source, Source::File(..));
            let is_divergent = divergent_sources.contains(source);
            let is_preferred = matches!(source, Source::Preserved(..));
            std::cmp::Reverse((
                is_preferred,
                is_verified,
                !is_divergent,
                source.get_position(),
            ))
        });
        sources
    }

    /// Returns the most recent source that is not damaged. Fails if that one cannot be read now.
    async fn choose_source(&self, group: GroupId) -> Result<SourceChoice> {
        let mut choice = SourceChoice {
            source: Source::Empty,
            map: None,
            damaged_sources: Vec::new(),
        };
        for source in self.list_sources(group) {
            match run_with_retries(|| source.verify_archive(self.survey, group)).await {
                Ok(map) => {
                    return Ok(SourceChoice {
                        source,
                        map,
                        ..choice
                    });
                }
                Err(error) if is_damage(&error) => choice.damaged_sources.push((source, error)),
                Err(error) => {
                    return Err(create_refusal(format!(
                        "cannot read the {group} from {source}: {error}; run this command again"
                    )));
                }
            }
        }
        Ok(choice)
    }

    /// Lists the replicas on failed metadata drives that were ahead of `position`.
    fn list_failed_replicas(&self, group: GroupId, position: LogPosition) -> Vec<(Source, Error)> {
        let mut sources = Vec::new();
        for (&node, (inspection, _)) in &self.survey.nodes {
            for &(failed_group, failed_position) in &inspection.failed_replicas {
                if failed_group == group && failed_position > position {
                    let entry_count = failed_position.index.saturating_sub(position.index);
                    let reason =
                        format!("its drive has failed, with {entry_count} further log entries");
                    sources.push((
                        Source::Replica(node, failed_position),
                        Error::DamagedMetadata { reason },
                    ));
                }
            }
        }
        sources
    }

    async fn find_map(&self) -> Result<SourceChoice> {
        let mut choice = self.choose_source(GroupId::ClusterMap).await?;
        for (&node, (inspection, _)) in &self.survey.nodes {
            if inspection.cached_map.version > choice.map.as_ref().map_or(0, |map| map.version) {
                choice.source = Source::CachedMap(node);
                choice.map = Some(inspection.cached_map.clone());
            }
        }
        Ok(choice)
    }

    /// Returns whether the export is known to belong to this filesystem, and fails if it is known not to.
    /// The cluster's id survives `format` and `create`.
    async fn verify_export_origin(&self) -> Result<bool> {
        let (survey, group) = (self.survey, GroupId::ClusterMap);
        let stored_map = Planner {
            files: &[],
            ..*self
        }
        .find_map()
        .await?
        .map;
        if let Some((source, stored)) = self.list_files(group).next().zip(stored_map)
            && let Some(exported) = ignore_damage(source.verify_archive(survey, group).await)?
        {
            // Without creation times, only the ids of the erased drives differ.
            if exported.creation_time == stored.creation_time
                && (exported.drives.keys()).any(|drive| stored.drives.contains_key(drive))
            {
                return Ok(true);
            }
            return Err(create_refusal(format!(
                "{source} belongs to another filesystem of {}",
                survey.cluster
            )));
        }
        for (path, header) in self.files {
            let source = Source::File(path.clone(), *header);
            if header.group != group
                && ignore_damage(source.has_data_on_drives(survey, header.group).await)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds the shards that are newer than `map`, and updates the voters of all.
    fn add_missing_shards(&self, map: &mut ClusterMap) {
        let mut groups = self.survey.list_groups();
        if !self.survey.has_quorum(GroupId::ClusterMap) {
            let zone_shards = self
                .survey
                .nodes
                .values()
                .filter_map(|(_, scan)| scan.max_shard);
            groups.extend(zone_shards.map(GroupId::Shard));
            groups.extend(self.files.iter().map(|(_, header)| header.group));
        }
        for group in groups {
            if let GroupId::Shard(ShardId(index)) = group {
                let (index, voters) = (usize::from(index), self.list_former_voters(map, group));
                let shard_count = map.shards.len().max(index + 1);
                map.shards
                    .resize(shard_count, ShardInfo { voters: Vec::new() });
                map.shards[index].voters = voters;
            }
        }
    }

    /// The nodes with a replica come first, because a new replica displaces the old one.
    fn list_former_voters(&self, map: &ClusterMap, group: GroupId) -> Vec<NodeId> {
        let replicas = self.survey.list_replicas(group);
        let mut nodes = Vec::from_iter(replicas.iter().rev().map(|replica| replica.member.node));
        for voter in map.get_voters(group) {
            if !nodes.contains(voter) {
                nodes.push(*voter);
            }
        }
        nodes
    }

    fn find_max_term(&self, group: GroupId) -> u64 {
        let source_terms =
            (self.list_sources(group).into_iter()).map(|source| source.get_position().term);
        let vote_terms = (self.survey.list_replicas(group).into_iter()).map(|replica| replica.term);
        let zone_terms = (self.survey.nodes.values()).map(|(_, scan)| scan.max_allocation_term);
        let min_terms = (self.survey.nodes.values())
            .map(|(inspection, _)| inspection.cached_map.get_min_term(group));
        source_terms
            .chain(min_terms)
            .chain(vote_terms)
            .chain(zone_terms)
            .max()
            .unwrap_or(0)
    }
}
