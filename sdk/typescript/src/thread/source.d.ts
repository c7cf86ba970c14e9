/** main.ts and all that it imports, as one module. scripts/embed-thread.js writes it. */
declare const source: string;
export default source;
