-- One Tarantool memtx node for `bin/tideline bench tarantool`.
-- Usage: tarantool node.lua PORT [PORT_OF_SOURCE]. Answers one line on stdout for each command on stdin.
local digest = require('digest')
local fiber = require('fiber')
local fio = require('fio')
local json = require('json')

local WRITES_PER_TRANSACTION = 100
local COLUMNS = {
    assets = {'wear_um', 'gauge_um', 'seen_at'},
    defects = {'status', 'severity', 'asset', 'kind', 'lat', 'lon', 'crew', 'note'},
}

box.cfg{
    listen = '127.0.0.1:' .. arg[1],
    replication = arg[2] and '127.0.0.1:' .. arg[2],
    replication_timeout = 300,
    replication_sync_timeout = 0.01,
    wal_mode = arg[2] and 'fsync' or 'write', -- the source's own writes are not timed
    memtx_memory = 16 * 2^30,
    checkpoint_interval = 0,
    log = 'tarantool.log',
}
box.once('schema', function()
    box.schema.user.grant('guest', 'replication')
    for name in pairs(COLUMNS) do
        box.schema.space.create(name):create_index('id', {type = 'hash', parts = {1, 'string'}})
    end
end)

-- Fields are positional, so no names are sent, and a patch is a blind upsert.
local function apply(edit)
    local space = box.space[edit.collection]
    if edit.op == 'delete' then
        return space:delete(edit.id)
    end
    local tuple, assignments = {edit.id}, {}
    for i, name in ipairs(COLUMNS[edit.collection]) do
        if edit.body[name] ~= nil then
            tuple[i + 1] = edit.body[name]
            table.insert(assignments, {'=', i + 1, edit.body[name]})
        end
    end
    if edit.op == 'put' then
        space:replace(tuple)
    else
        space:upsert(tuple, assignments)
    end
end

local commands = {}

-- Transactions commit side by side, in order, so that loading does not wait for an fsync each.
function commands.load(path)
    local edits, open = {}, 0
    local function commit(batch)
        open = open + 1
        fiber.create(function()
            box.atomic(function() for _, edit in ipairs(batch) do apply(edit) end end)
            open = open - 1
        end)
        while open > 10 do fiber.yield() end
    end
    for line in io.lines(path) do
        table.insert(edits, json.decode(line))
        if #edits == WRITES_PER_TRANSACTION then
            commit(edits)
            edits = {}
        end
    end
    commit(edits)
    while open > 0 do fiber.sleep(0.001) end
    return commands.position()
end

-- How much of the source's log is in this node's own, synced.
function commands.position()
    return box.info.vclock[1]
end

function commands.unlink()
    box.cfg{replication = {}}
    return 'ok'
end

function commands.link()
    box.cfg{replication = '127.0.0.1:' .. arg[2]}
    return 'ok'
end

function commands.checksum()
    local count, sum = 0, 0
    for name in pairs(COLUMNS) do
        for _, tuple in box.space[name]:pairs() do
            count, sum = count + 1, (sum + digest.crc32(json.encode(tuple))) % 2^48
        end
    end
    return ('%d %d'):format(count, sum)
end

-- fio reads on a worker thread, so replication runs on while we wait.
local stdin = fio.open('/dev/stdin', {'O_RDONLY'})
local answer = 'ready'
while true do
    io.stdout:write(tostring(answer):gsub('ULL$', ''), '\n')
    io.stdout:flush()
    local name, argument = (stdin:read(4096) or ''):match('(%a+) ?([^\n]*)')
    if name == nil then os.exit(0) end
    answer = commands[name](argument)
end
