import type { components } from "./schema.js";
import type { Stored } from "./types.js";

type Schemas = components["schemas"];

export type Index = Schemas["Index"];

type ElementOf<Value> = unknown extends Value ? unknown : Value extends readonly (infer Element)[] ? Element : never;
type ElementMatch<Element> =
  | Operators<Element>
  | (unknown extends Element ? Record<string, unknown> : Element extends object ? Selector<Element> : never);

/** What a field may be compared with: its value or, for an array, any one element. */
type Operand<Value> = Readonly<NonNullable<Value>> | ElementOf<Value>;

/** `null` also matches a missing field. */
type Equal<Value> = Operand<Value> | null;

export interface Operators<Value> {
  $eq?: Equal<Value>;
  $ne?: Equal<Value>;
  $gt?: Operand<Value>;
  $gte?: Operand<Value>;
  $lt?: Operand<Value>;
  $lte?: Operand<Value>;
  $in?: readonly Equal<Value>[];
  $nin?: readonly Equal<Value>[];
  $exists?: boolean;
  /** In RE2's syntax, which has no backreferences or lookaround. */
  $regex?: string;
  /** For `$regex`: any of `i`, `m` and `s`. */
  $options?: string;
  $all?: readonly (ElementOf<Value> | { $elemMatch: ElementMatch<ElementOf<Value>> })[];
  $size?: number;
  /** One element meets all of these. */
  $elemMatch?: ElementMatch<ElementOf<Value>>;
  $not?: Operators<Value>;
}

/** A field of the body, a dotted path into one, or the record's id. */
export type Path<T> = "_id" | (keyof T & string) | `${keyof T & string}.${string}`;

/** The subset that MongoDB and CouchDB share. Top-level fields are checked against `T`, and dotted paths are not. */
export type Selector<T> = { [Field in keyof T]?: Equal<T[Field]> | Operators<T[Field]> } & {
  [dotted: `${string}.${string}`]: unknown;
  _id?: string | Operators<string>;
  $and?: readonly Selector<T>[];
  $or?: readonly Selector<T>[];
  $nor?: readonly Selector<T>[];
};

export interface MatchOptions {
  /** Each field's conditions may be met by the value shown, or by any one that conflicts with it. */
  conflicts?: "any";
}

export interface Query<T> extends MatchOptions, Pick<Schemas["Query"], "limit" | "bookmark"> {
  selector?: Selector<T>;
  /** One field to an element, as in `[{ severity: "desc" }]`. Ties are in order of id. */
  sort?: readonly { [Field in Path<T>]?: "asc" | "desc" }[];
  /** The only parts of each body to return. */
  fields?: readonly Path<T>[];
}

export interface Page<T> extends Omit<Schemas["QueryPage"], "records"> {
  records: Stored<T>[];
}
