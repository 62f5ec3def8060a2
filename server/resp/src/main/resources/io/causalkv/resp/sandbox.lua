-- Runs one Redis script, which can reach nothing but the values in its environment. Returns the script's result, or an error table.
local source, keys, arguments, run_command, is_late = ...

local MAX_PATTERN_BYTES = 256
local MAX_MATCH_STEPS = 2e8
local MAX_ELEMENT_COUNT = 2 ^ 24

local function check_time()
  if is_late() then error("the time limit has passed", 0) end
end

-- No hook interrupts a library function, and a match recurses on the C stack, so their cost is bounded in advance.
local function check_match_cost(text, pattern, is_plain)
  text, pattern = tostring(text), tostring(pattern)
  if #pattern > MAX_PATTERN_BYTES then error("a pattern may have at most " .. MAX_PATTERN_BYTES .. " bytes", 3) end
  local steps, repetition_count = #pattern, 0
  local function add_repetition()
    repetition_count = repetition_count + 1
    steps = steps * (#text + repetition_count) / repetition_count
  end
  if is_plain or pattern:sub(1, 1) ~= "^" then add_repetition() end
  for index = 1, is_plain and 0 or #pattern do
    local character, following = pattern:byte(index, index + 1)
    if character == 42 or character == 43 or character == 45 then -- * + -
      add_repetition()
    elseif character == 63 then -- ?
      steps = steps * 2
    elseif character == 37 and following and (following == 98 or (following >= 49 and following <= 57)) then -- %b, %1 to %9
      steps = steps * (#text + 1)
    end
  end
  if steps > MAX_MATCH_STEPS then error("the pattern could take too long on " .. #text .. " bytes", 3) end
end

for _, name in ipairs({ "find", "match", "gmatch", "gsub" }) do
  local original = string[name]
  string[name] = function(text, pattern, ...)
    -- In gmatch, "^" is no anchor.
    check_match_cost(text, name == "gmatch" and " " .. tostring(pattern) or pattern, name == "find" and select(2, ...))
    return original(text, pattern, ...)
  end
end

local function check_count(count)
  if not (math.abs(tonumber(count) or 0) <= MAX_ELEMENT_COUNT) then error("the count or index is too large", 3) end
end

local repeat_string, sort_table = string.rep, table.sort
string.rep = function(text, count)
  check_count(count)
  return repeat_string(text, count)
end
table.sort = function(list, is_less)
  return sort_table(list, is_less or function(left, right) return left < right end)
end
string.dump, string.gfind = nil, nil

local function pass_results(...)
  check_time()
  return ...
end

local function call_protected(...)
  local command = { ... }
  for index = 1, select("#", ...) do
    local kind = type(command[index])
    if kind == "number" then
      command[index] = string.format("%.17g", command[index])
    elseif kind ~= "string" then
      return { err = "ERR Lua redis lib command arguments must be strings or integers" }
    end
  end
  return run_command(command)
end

local environment = {
  KEYS = keys, ARGV = arguments, math = math, string = string, table = table,
  assert = assert, error = error, ipairs = ipairs, next = next, pairs = pairs, rawequal = rawequal, rawget = rawget, rawset = rawset,
  select = select, setmetatable = setmetatable, tonumber = tonumber, tostring = tostring, type = type,
  pcall = function(...) return pass_results(pcall(...)) end,
  unpack = function(list, first, last)
    check_count(first)
    check_count(last)
    return unpack(list, first, last)
  end,
  redis = {
    pcall = call_protected,
    call = function(...)
      local reply = call_protected(...)
      if type(reply) == "table" and reply.err then error(reply) end
      return reply
    end,
    error_reply = function(text) return { err = text } end,
    status_reply = function(text) return { ok = text } end,
    replicate_commands = function() return true end,
  },
}
setmetatable(environment, {
  __index = function(_, name) error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2) end,
  __newindex = function() error("Attempt to modify a readonly table", 2) end,
})

-- Lua does not verify bytecode.
if source:byte(1) == 27 then return { err = "ERR Error compiling script: it must be source text" } end
local script, message = loadstring(source, "@user_script")
if not script then return { err = "ERR Error compiling script (new function): " .. message } end
if not keys then return true end

debug.sethook(check_time, "", 100)
local succeeded, result = pcall(setfenv(script, environment))
debug.sethook()
if succeeded or (type(result) == "table" and rawget(result, "err")) then return result end
return { err = "ERR " .. (type(result) == "string" and result or "the script has raised a " .. type(result)) }
