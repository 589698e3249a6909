# N294. The Java client reads the map key "200" as the byte -56

Status: mended

Found by: a model that read the code. Another model reproduced it with the test below.

## How it showed

A `Map<Byte, String>` was read with a key that the record did not have.

## Cause

Jackson reads keys apart from numbers, and allows a byte up to 255.

## Fix

`ExactNumbers.ByteKeyReader` refuses a key that does not fit.

## Test

`JsonTest.aMapKeyIsNotWrappedIntoAByte`.

## Cost

None.
