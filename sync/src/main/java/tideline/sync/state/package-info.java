/** Works out whether the replica is current, from what its peers have announced. */
package tideline.sync.state;
