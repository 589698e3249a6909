export type SetElement = string | number | boolean;

/** The fields that may hold such a value. One of unknown type may hold any. */
type FieldsOf<T, Value> = {
  [Field in keyof T]-?: unknown extends T[Field] ? Field : NonNullable<T[Field]> extends Value ? Field : never;
}[keyof T];

type ElementOf<Value> = NonNullable<Value> extends readonly (infer Element)[] ? Element : SetElement;

/** Changes to top-level fields, which merge with those that other replicas make meanwhile. Name each field once. */
export interface Update<T> {
  /** Adds a whole number to the field's number, or to 0. */
  $inc?: { [Field in FieldsOf<T, number>]?: number };
  $addToSet?: {
    [Field in FieldsOf<T, readonly SetElement[]>]?: ElementOf<T[Field]> | { $each: readonly ElementOf<T[Field]>[] };
  };
  /** An element that another replica adds meanwhile stays. */
  $pull?: {
    [Field in FieldsOf<T, readonly SetElement[]>]?: ElementOf<T[Field]> | { $in: readonly ElementOf<T[Field]>[] };
  };
  /** A `null` is a value here, and does not remove the field. */
  $set?: Partial<T>;
  $unset?: { [Field in keyof T]?: "" | 1 | true };
}
