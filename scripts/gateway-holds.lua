-- For wrk: 1 KB holds of the best seat, each with a random key and buyer, over EVENTS events that
-- are named load-1, load-2 and so on. Usage: wrk -s gateway-holds.lua URL -- TOKEN EVENTS
local kPayloads, kPayloadChars = 4096, 1000
local kAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
local template, events
local payloads = {}

function init(args)
  local source = assert(io.open("/dev/urandom", "rb"))
  local seed = 0
  source:read(6):gsub(".", function(byte) seed = seed * 256 + byte:byte() end)
  math.randomseed(seed)
  -- Far more than one body holds, so that compression finds few repeats.
  for i = 1, kPayloads do
    payloads[i] = source:read(kPayloadChars):gsub(".", function(byte)
      return kAlphabet:sub(byte:byte() % 64 + 1, byte:byte() % 64 + 1)
    end)
  end
  events = tonumber(args[2])
  local body = '{"buyer":"%09d","best":{"count":1},"payload":"%s"}'
  template = "POST /v1/events/load-%d/holds HTTP/1.1\r\nHost: tessera\r\n" ..
    "Authorization: Bearer " .. args[1] .. "\r\nContent-Type: application/json\r\n" ..
    "Idempotency-Key: %08x%08x%08x%08x\r\n" ..
    "Content-Length: " .. #body:format(0, payloads[1]) .. "\r\n\r\n" .. body
end

local function bits() return math.random(0, 0x7fffffff) end

function request()
  return template:format(math.random(events), bits(), bits(), bits(), bits(),
                         math.random(40000000), payloads[math.random(kPayloads)])
end
