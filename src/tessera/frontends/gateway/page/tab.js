// Tells this tab from its copies, which start with all that it has stored.
import {randomId} from './api.js';

export const kTabKey = 'tab';
const kLeftPrefix = 'left/';
const kLeftForMs = 7 * 24 * 3600 * 1000;

// A page that goes leaves its name in the tab's storage, and a note in the browser's. The next page
// takes both. A copy has the name too, but there is one note, so only one page ever bears the name.
function take(name) {
  const free = localStorage.getItem(kLeftPrefix + name) !== null;
  localStorage.removeItem(kLeftPrefix + name);
  sessionStorage.removeItem(kTabKey);
  return free && name;
}

export const thisTab = take(sessionStorage.getItem(kTabKey)) || randomId();

function leave() {
  sessionStorage.setItem(kTabKey, thisTab);
  localStorage.setItem(kLeftPrefix + thisTab, String(Date.now()));
}

addEventListener('pagehide', leave);
// The browser kept this page while the tab was elsewhere. Another page of the tab may have sold since,
// or a copy have taken its name, so nothing that this one shows or remembers can be trusted.
addEventListener('pageshow', ({persisted}) => {
  if (!persisted) return;
  document.body.hidden = true;
  removeEventListener('pagehide', leave);
  location.reload();
});

// The notes of tabs that were closed for good.
for (const [key, time] of Object.entries(localStorage)) {
  if (key.startsWith(kLeftPrefix) && Date.now() - Number(time) > kLeftForMs) localStorage.removeItem(key);
}
