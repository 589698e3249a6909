/** Decisions about all the links together: whom to dial, which links carry writes, and when to change depot. */
package tideline.sync.topology;
