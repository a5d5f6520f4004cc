// Keeps the retries of shed calls from feeding the overload that shed them.

// A client may retry this many, and a fifth as many as were answered in the last ten seconds or so.
const SPARE_RETRIES = 100;
const RETRIES_PER_ANSWER = 0.2;
const MEMORY_MS = 10_000;

export class RetryBudget {
  private left = SPARE_RETRIES;
  private fadedAt = performance.now();

  earn(): void {
    this.fade();
    this.left += RETRIES_PER_ANSWER;
  }

  /** Returns false if nothing is left. */
  spend(): boolean {
    this.fade();
    if (this.left < 1) return false;
    this.left--;
    return true;
  }

  private fade(): void {
    const now = performance.now();
    this.left = SPARE_RETRIES + (this.left - SPARE_RETRIES) * Math.exp((this.fadedAt - now) / MEMORY_MS);
    this.fadedAt = now;
  }
}
