// Tells this tab from its copies, which start with all that it has stored.
import {randomId} from './api.js';

export const kTabKey = 'tab';

// It is in the storage only during a reload.
const [navigation] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType('navigation'));
export const thisTab = (navigation?.type === 'reload' && sessionStorage.getItem(kTabKey)) || randomId();

const takeBack = () => sessionStorage.removeItem(kTabKey);
takeBack();
addEventListener('pageshow', takeBack);
addEventListener('pagehide', () => sessionStorage.setItem(kTabKey, thisTab));
