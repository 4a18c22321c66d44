// Replaces the page's content in place, because a reload would reset scrolling and typed text.
const refreshIntervalMs = 5000;

// Moving the focused field would close a phone's keyboard, so everything around it is replaced instead.
function replaceContentAroundFilter(nextMain) {
  const sites = document.getElementById("sites");
  const nextSites = nextMain.querySelector("#sites");
  const nextSections = [...nextMain.children];
  const sitesIndex = nextSections.indexOf(nextSites);
  for (const section of document.querySelectorAll("main > :not(#sites)")) {
    section.remove();
  }
  sites.before(...nextSections.slice(0, sitesIndex));
  sites.after(...nextSections.slice(sitesIndex + 1));
  sites.querySelector("table").replaceWith(nextSites.querySelector("table"));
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
  const offsets = [...document.querySelectorAll("section[id]")].map((section) => [section.id, section.scrollLeft]);
  const { scrollX, scrollY } = window;

  document.getElementById("time").replaceWith(page.getElementById("time"));
  if (document.activeElement?.id === "filter" && nextMain.querySelector("#sites") !== null) {
    replaceContentAroundFilter(nextMain);
  } else {
    document.querySelector("main").replaceWith(nextMain);
  }
  for (const [id, scrollLeft] of offsets) {
    document.getElementById(id)?.scrollTo(scrollLeft, 0);
  }
  window.scrollTo(scrollX, scrollY);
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
