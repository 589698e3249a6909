/** What every call is given: its parameters, the replica, and a turn at reading the store. */
package tideline.server.api.call;
