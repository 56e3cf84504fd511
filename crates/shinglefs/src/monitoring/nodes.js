// Renders the table of nodes, and the drives of the selected one.

import { createElement, createRow, getElement, setContent, sumValues } from "./dom.js";

const ZONE_STATES = { ".": "empty", o: "open", "#": "finished", X: "offline" };
const ZONE_MAP_WIDTH_PIXELS = 640;
const MAX_ZONE_MAP_HEIGHT_PIXELS = 120;

const getColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
const getDriveState = (drive) => (drive.is_failed ? "failed" : drive.is_slow ? "slow" : drive.health);

function getMetadataDriveState(node) {
  if (node.liveness !== "up") return node.liveness;
  return node.metadata_drive_fault ? "failed" : "healthy";
}

const describeMetadataDrive = (node) => `The metadata drive ${node.metadata_drive_fault ?? `is ${getMetadataDriveState(node)}`}`;

function createDriveStrip(node, drives) {
  const metadata = createElement("i", { class: `metadata ${getMetadataDriveState(node)}`, title: describeMetadataDrive(node) });
  const createMark = (drive) => createElement("i", { class: getDriveState(drive), title: `${drive.drive}: ${getDriveState(drive)}` });
  return createElement("span", { class: "drives" }, metadata, ...drives.map(createMark));
}

export function renderNodes(status, selectedNode) {
  // The order of the drive panel. A drive that its node has not found is last.
  const getSlotIndex = (drive) => status.slot_indexes[drive.drive] ?? Number.MAX_SAFE_INTEGER;
  const rows = status.nodes.map((node) => {
    const drives = status.drives.filter((drive) => drive.node === node.node);
    drives.sort((left, right) => getSlotIndex(left) - getSlotIndex(right));
    const readable = drives.filter((drive) => ["healthy", "draining"].includes(drive.health));
    const zoneCount = sumValues(readable, (drive) => drive.zone_count);
    const usedCount = zoneCount - sumValues(readable, (drive) => drive.empty_zone_count);
    return createRow({ class: `${node.liveness} ${node.node === selectedNode ? "selected" : ""}` }, [
      createElement("a", { href: `#node-${node.node}` }, `node ${node.node}`),
      node.mode === "active" ? node.liveness : `${node.liveness}, ${node.mode}`,
      createDriveStrip(node, drives),
      zoneCount ? `${Math.round((100 * usedCount) / zoneCount)}%` : "",
      [status.cluster_map, ...status.shards].filter((group) => group.leader === node.node).length,
      node.address,
      node.rack ?? "",
    ]);
  });
  setContent("nodes", ...rows);
}

const getCellPixels = (zones) =>
  [10, 5, 2].find((size) => zones.length * size ** 2 <= MAX_ZONE_MAP_HEIGHT_PIXELS * ZONE_MAP_WIDTH_PIXELS) ?? 1;

// Sets the pixels directly, because a node has about 1.7 million zones.
function drawZoneMap(canvas, zones) {
  const cellPixels = getCellPixels(zones);
  const columnCount = ZONE_MAP_WIDTH_PIXELS / cellPixels;
  const context = canvas.getContext("2d");
  const pixelValues = new Uint32Array(128);
  for (const [symbol, state] of Object.entries(ZONE_STATES)) {
    const channels = `${getColor(state).trim()}ff`.match(/\w\w/g).map((digits) => parseInt(digits, 16));
    pixelValues[symbol.charCodeAt(0)] = new Uint32Array(Uint8Array.from(channels).buffer)[0];
  }
  const image = context.createImageData(canvas.width, canvas.height);
  const pixels = new Uint32Array(image.data.buffer);
  const size = cellPixels > 2 ? cellPixels - 1 : cellPixels;
  for (let index = 0; index < zones.length; index++) {
    const origin = (Math.floor(index / columnCount) * ZONE_MAP_WIDTH_PIXELS + (index % columnCount)) * cellPixels;
    for (let y = 0; y < size; y++) {
      for (let x = 0; x < size; x++) pixels[origin + y * ZONE_MAP_WIDTH_PIXELS + x] = pixelValues[zones.charCodeAt(index)];
    }
  }
  context.putImageData(image, 0, 0);
}

const createFigure = (state, title, detail, ...children) =>
  createElement("figure", { class: state }, createElement("figcaption", {}, title, createElement("div", { class: "detail" }, detail)), ...children);

function createDriveFigure(status, { path, drive, error, zones }) {
  if (error) return createFigure("failed", path, error);
  const info = status.drives.find((other) => other.drive === drive);
  const state = info ? getDriveState(info) : "joining";
  if (state === "failed" || zones.length === 0) return createFigure(state, path, `${drive}, ${state}`);
  const counts = Object.entries(ZONE_STATES).map(([symbol, name]) => `${zones.length - zones.replaceAll(symbol, "").length} ${name}`);
  const cellPixels = getCellPixels(zones);
  const height = Math.ceil((zones.length * cellPixels) / ZONE_MAP_WIDTH_PIXELS) * cellPixels;
  return createFigure(state, path, `${drive}, ${state}: ${counts.join(", ")}`, createElement("canvas", { width: ZONE_MAP_WIDTH_PIXELS, height }));
}

export function renderDrives(status, nodeId, drives) {
  const node = status.nodes.find((other) => other.node === nodeId);
  const metadata = createFigure(getMetadataDriveState(node), "Metadata", describeMetadataDrive(node));
  setContent("zones", metadata, ...drives.map((drive) => createDriveFigure(status, drive)));
  drives.forEach((drive, index) => {
    const canvas = getElement("zones").children[index + 1].querySelector("canvas");
    if (canvas) drawZoneMap(canvas, drive.zones);
  });
}
