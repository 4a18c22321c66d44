// Updates only the nodes that have changed, so that selection, focus, scrolling and typed text stay.
const refreshIntervalMs = 5000;
// The text of the filter outlasts an outage, during which the page has no sites.
let filterText = null;

// A node without an ID corresponds to the node with the same name and rank among its siblings.
function mapChildrenByKey(parent) {
  const counts = new Map();
  return new Map(
    [...parent.childNodes].map((child) => {
      const name = `${child.nodeName}#${child.id ?? ""}`;
      counts.set(name, (counts.get(name) ?? 0) + 1);
      return [`${counts.get(name)} ${name}`, child];
    }),
  );
}

function updateAttributes(element, next) {
  for (const name of element.getAttributeNames().filter((name) => !next.hasAttribute(name))) {
    element.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (element.getAttribute(name) !== value) {
      element.setAttribute(name, value);
    }
  }
}

function updateNode(node, next) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.nodeValue !== next.nodeValue) {
      node.nodeValue = next.nodeValue;
    }
    return;
  }
  updateAttributes(node, next);
  const [children, nextChildren] = [node, next].map(mapChildrenByKey);
  for (const [key, child] of children) {
    if (!nextChildren.has(key)) {
      child.remove();
    }
  }
  let cursor = node.firstChild;
  for (const [key, nextChild] of nextChildren) {
    const child = children.get(key) ?? nextChild;
    if (child !== nextChild) {
      updateNode(child, nextChild);
    }
    // Moving an element ends its focus, so the text before it moves instead.
    while (child.nodeType === Node.ELEMENT_NODE && cursor?.nodeType === Node.TEXT_NODE) {
      const text = cursor;
      cursor = cursor.nextSibling;
      text.remove();
    }
    if (child === cursor) {
      cursor = cursor.nextSibling;
    } else {
      node.insertBefore(child, cursor);
    }
  }
}

async function refreshPage() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(refreshIntervalMs) });
  if (response.status === 401) {
    location.reload();
    return;
  }
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const nextMain = page.querySelector("main");
  if (!response.ok || nextMain === null) {
    throw new Error(`the response with status ${response.status} is not the dashboard`);
  }
  const filter = document.getElementById("filter");
  filterText = filter?.value ?? filterText;
  updateNode(document.getElementById("time"), page.getElementById("time"));
  updateNode(document.querySelector("main"), nextMain);
  if (filter === null && filterText !== null && document.getElementById("filter") !== null) {
    document.getElementById("filter").value = filterText;
  }
}

async function refreshOrWarn() {
  const alert = document.getElementById("stale");
  try {
    await refreshPage();
    alert.hidden = true;
  } catch {
    alert.hidden = false;
  }
}

setInterval(refreshOrWarn, refreshIntervalMs);
