// A process may hold several copies of this package, as when intentledger-serve loads a file that was bundled with its own.
// What one copy gives to another must keep its meaning there.

/** One value for all copies. */
export function shared<T>(name: string, first: T): T {
  return ((globalThis as Record<symbol, T | undefined>)[Symbol.for(`intentledger.${name}`)] ??= first);
}

/** Makes `instanceof` accept every copy's objects of this class. A subclass still accepts only its own. */
export function sharedClass(name: string, Class: abstract new (...args: never[]) => object): void {
  const mark = Symbol.for(`intentledger.${name}`);
  Object.defineProperty(Class.prototype, mark, { value: true });
  Object.defineProperty(Class, Symbol.hasInstance, {
    value(this: object, value: unknown): boolean {
      return this === Class ? typeof value === "object" && value !== null && mark in value : Function.prototype[Symbol.hasInstance].call(this, value);
    },
  });
}
