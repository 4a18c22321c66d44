// Replaces the page's content in place, because a reload would reset scrolling and typed text.
const refreshIntervalMs = 5000;

async function refreshPage() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(refreshIntervalMs) });
  if (response.status === 401) {
    location.reload();
    return;
  }
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const sections = new Map([...document.querySelectorAll("section[id]")].map((section) => [section.id, section]));
  const offsets = [...sections].map(([id, section]) => [id, section.scrollLeft]);
  const { scrollX, scrollY } = window;
  const filter = document.getElementById("filter");
  const hadFocus = filter !== null && filter === document.activeElement;

  document.getElementById("time").replaceWith(page.getElementById("time"));
  if (hadFocus) {
    // Moving the field would close a phone's keyboard, so its section stays until it loses the focus.
    for (const section of page.querySelectorAll("section[id]:not(#sites)")) {
      sections.get(section.id)?.replaceWith(section);
    }
  } else {
    document.querySelector("main").replaceWith(page.querySelector("main"));
  }
  for (const [id, scrollLeft] of offsets) {
    document.getElementById(id)?.scrollTo(scrollLeft, 0);
  }
  window.scrollTo(scrollX, scrollY);
}

setInterval(async () => {
  const alert = document.getElementById("stale");
  try {
    await refreshPage();
    alert.hidden = true;
  } catch {
    alert.hidden = false;
  }
}, refreshIntervalMs);
