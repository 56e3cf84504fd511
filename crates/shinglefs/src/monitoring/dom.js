// Builds and updates elements. Text enters the page only as text nodes, never as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);

function updateNode(node, source) {
  if (node.nodeName !== source.nodeName) return node.replaceWith(source);
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== source.data) node.data = source.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  updateChildren(node, [...source.childNodes]);
}

// Changes only the nodes that differ, so the others keep the text selection and the keyboard focus.
export function updateChildren(parent, children) {
  const nodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const source = child instanceof Node ? child : document.createTextNode(child);
    if (index < nodes.length) updateNode(nodes[index], source);
    else parent.append(source);
  });
  for (const node of nodes.slice(children.length)) node.remove();
}

export const setContent = (id, ...children) => updateChildren(getElement(id), children);

export const createRow = (attributes, cells) => createElement("tr", attributes, ...cells.map((cell) => createElement("td", {}, cell)));

export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 5);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
