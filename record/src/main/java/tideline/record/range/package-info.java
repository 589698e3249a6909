/** Ranges of keys, in which rights and scopes are given. */
package tideline.record.range;
