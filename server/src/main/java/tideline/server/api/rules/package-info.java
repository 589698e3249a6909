/** Enforces a collection's schema and its append-only rule, and keeps its history. */
package tideline.server.api.rules;
