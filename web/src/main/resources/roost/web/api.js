// Calls the node that served the page. The token is no cookie, so no other site or port gets it.

const TOKEN = "roost-token";
const PATIENCE_MILLIS = 20_000;

export class ApiError extends Error {
  /** @param {number} status 0 if the node gave no answer @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const signedIn = () => localStorage.getItem(TOKEN) !== null;

/** @param {string} token */
export const signIn = (token) => localStorage.setItem(TOKEN, token.trim().replace(/[^!-~]/g, "?"));

export const signOut = () => localStorage.removeItem(TOKEN);

/**
 * @template {keyof import("./types.js").Answers} Path
 * @param {Path} path
 * @param {Record<string, string>} parameters
 * @returns {Promise<import("./types.js").Answers[Path]>}
 */
export async function get(path, parameters = {}) {
  try {
    const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, {
      headers: { Authorization: `Bearer ${localStorage.getItem(TOKEN)}` },
      signal: AbortSignal.timeout(PATIENCE_MILLIS),
    });
    if (!response.ok) throw new ApiError(response.status, (await response.text()).trim());
    return await response.json();
  } catch (error) {
    throw error instanceof ApiError ? error : new ApiError(0, "This metadata node does not answer.");
  }
}
