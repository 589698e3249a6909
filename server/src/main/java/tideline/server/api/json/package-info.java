/** Reads clients' JSON and writes the answers, without changing the spelling of any value. */
package tideline.server.api.json;
