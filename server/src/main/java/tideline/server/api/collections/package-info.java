/** The calls on collections' rules and records' histories. */
package tideline.server.api.collections;
