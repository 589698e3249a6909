/** What records must hold, by a plain model that shares no code with the store's merge rules. */
package tideline.lab.oracle;
