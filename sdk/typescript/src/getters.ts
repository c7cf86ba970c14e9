const SOURCE = Symbol("source");

/**
 * Returns a function that gives an object these getters, which read from a source. They are its own, so a spread copies them.
 * Getters in an object literal would do that too. But V8 gives each such object a layout of its own, and keeps all that they
 * can reach alive until a full collection.
 */
export function getters<Source, Fields>(reads: { [Name in keyof Fields]: (source: Source) => Fields[Name] } & Record<string, (source: Source) => unknown>) {
  const shared = Object.entries<(source: Source) => unknown>(reads).map(([name, read]) => {
    function get(this: { [SOURCE]: Source }): unknown {
      return read(this[SOURCE]);
    }
    return { name, descriptor: { get, enumerable: true, configurable: true } };
  });
  return <Target extends object>(source: Source, target: Target): Target & Readonly<Fields> => {
    Object.defineProperty(target, SOURCE, { value: source });
    for (const { name, descriptor } of shared) Object.defineProperty(target, name, descriptor);
    return target as Target & Fields;
  };
}
