// Builds and updates elements. All data enters the page as text nodes or attribute values, never as
// markup.

const SVG_TAGS = new Set(["svg", "line", "polyline"]);

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat(Infinity).filter(Boolean));
  return element;
}

export function renderNote(text) {
  return createElement("p", { class: "note" }, text);
}

export function renderSection(title, content) {
  return createElement("section", { "data-key": title }, createElement("h3", {}, title), content);
}

/** Each of `rows` has a `key` that identifies it across updates, and `cells`. */
export function renderTable(headers, rows) {
  const renderRow = (tag, { key, cells }) =>
    createElement(
      "tr",
      { "data-key": key },
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  return createElement(
    "table",
    {},
    renderRow("th", { key: "", cells: headers }),
    rows.map((row) => renderRow("td", row)),
  );
}

/**
 * Makes the children of `parent` equal `children`, and keeps the selection, the focus and expanded
 * details. It reuses the node that has the same name and `data-key`. Text of the class `copyable`
 * does not change while a selection begins or ends in it; all other text does.
 */
export function updateChildren(parent, children) {
  const selection = getSelection();
  const { anchorNode, anchorOffset, focusNode, focusOffset, isCollapsed } = selection;
  const endpoints = isCollapsed ? [] : [anchorNode, focusNode];
  patchChildren(parent, [...createElement("div", {}, children).childNodes], endpoints);
  const hasMoved = selection.anchorOffset !== anchorOffset || selection.focusOffset !== focusOffset;
  if (!isCollapsed && hasMoved && endpoints.every((node) => node.isConnected)) {
    const clampOffset = (node, offset) => Math.min(offset, node.length ?? node.childNodes.length);
    selection.setBaseAndExtent(
      anchorNode,
      clampOffset(anchorNode, anchorOffset),
      focusNode,
      clampOffset(focusNode, focusOffset),
    );
  }
}

function patchChildren(parent, templates, endpoints) {
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const unusedNodes = Map.groupBy(parent.childNodes, getKey);
  const nodes = templates.map((template) => {
    const node = unusedNodes.get(getKey(template))?.shift();
    if (node) patchNode(node, template, endpoints);
    return node ?? template;
  });
  [...unusedNodes.values()].flat().forEach((node) => node.remove());
  let nextNode = parent.firstChild;
  for (const node of nodes) {
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}

function patchNode(node, template, endpoints) {
  if (node.nodeType === Node.TEXT_NODE) {
    const isPinned = endpoints.includes(node) && node.parentElement.matches(".copyable");
    if (!isPinned && node.data !== template.data) node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (name !== "open" && !template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  patchChildren(node, [...template.childNodes], endpoints);
}
